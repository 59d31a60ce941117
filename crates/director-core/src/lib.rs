//! Replicated state machine, host liveness and plan scheduling.
