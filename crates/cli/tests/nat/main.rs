//! Real nodes behind the kernel's NAT, firewall and traffic shaper, in network namespaces.
#![cfg(target_os = "linux")]

mod broadcast;
mod capture;
mod check;
mod encryption;
mod home;
mod media;
mod namespace;
mod show;
mod traversal;
mod vpn;
mod whip;
