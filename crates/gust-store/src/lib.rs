//! Segment files and control records of a Gust relay.
