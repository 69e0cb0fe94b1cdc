//! Keys, signed records and verification of Gust's segment log.
