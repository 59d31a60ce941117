//! Media formats and synthetic frames.
