//! Tests of the checker on a small valid recording and on altered copies of it.

mod completeness;
mod files;
mod fixture;
mod html_report;
mod metrics;
mod partitions;
mod pictures;
mod promises;
mod recovery;
mod restores;
mod uplinks;
