//! History checker for Gust's delivery properties.
