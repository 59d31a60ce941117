//! Typed clients of the director and host APIs.
