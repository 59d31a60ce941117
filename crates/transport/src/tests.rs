//! Tests of whole endpoints on a virtual clock and network.

mod black_hole;
mod clock;
mod delivery;
mod downlink;
mod estimator;
mod handshake;
mod idle_links;
mod liveness;
mod loss_bursts;
mod malformed;
mod network;
mod scheduling;
mod workload;
