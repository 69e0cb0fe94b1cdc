//! Gust's relay server and client library.
