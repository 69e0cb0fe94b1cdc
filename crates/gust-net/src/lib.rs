//! Gust's relay server and client library.

pub mod files;
