//! Tests of whole endpoints on a virtual clock and network.

mod black_hole;
mod clock;
mod delivery;
mod estimator;
mod handshake;
mod liveness;
mod loss_bursts;
mod malformed;
mod network;
mod path_pauses;
mod scheduling;
mod workload;
