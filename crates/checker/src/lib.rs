//! Recording format, promise checks and metrics.
