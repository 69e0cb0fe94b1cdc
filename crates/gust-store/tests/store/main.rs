//! Tests of the stores on real files.

mod control;
mod segments;
