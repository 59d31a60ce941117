//! Tests of two hosts on loopback sockets, with a mock director.

mod access;
mod fixture;
mod ingest;
mod lifecycle;
mod media;
mod recordings;
