//! Several host cores on a virtual network, with the test in the director's role.

mod codecs;
mod continuity;
mod dormant;
mod edit_log;
mod edits;
mod encoders;
mod forwarding;
mod messages;
mod network;
mod offload;
mod parity;
mod proxy;
mod reconnect_policy;
mod rejoin;
mod renewals;
mod repair;
mod scheduling;
mod session;
mod stage;
mod subscriptions;
mod uplink_limit;
