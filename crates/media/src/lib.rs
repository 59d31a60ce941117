//! Media formats and synthetic frames.

pub mod synthetic;
