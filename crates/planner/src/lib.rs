//! Forwarding trees, backups, admission and plan validation.
