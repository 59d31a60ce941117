//! The memory allocator. `journal/host-cpu.md` has the measurements.

/// Uses transparent huge pages, which save TLB misses in the simulator.
#[cfg(target_os = "linux")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Makes this process use small pages for further memory. Huge pages would add 7 MiB to the
/// resident size of a host and 60 MiB to that of a director, and each takes long to fault in.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}
