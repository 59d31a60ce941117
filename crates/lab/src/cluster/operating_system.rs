//! The launcher's calls that differ between operating systems.

use std::io;
use std::process::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    Stop,
    Continue,
    Terminate,
}

#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    /// User plus system time since the process started.
    pub cpu_us: u64,
    pub rss_bytes: u64,
}

#[cfg(unix)]
pub fn send_signal(pid: u32, signal: Signal) -> io::Result<()> {
    use nix::sys::signal::{SIGCONT, SIGSTOP, SIGTERM, kill};
    let signal = match signal {
        Signal::Stop => SIGSTOP,
        Signal::Continue => SIGCONT,
        Signal::Terminate => SIGTERM,
    };
    let pid = nix::unistd::Pid::from_raw(pid as i32);
    kill(pid, signal)?;
    // Waits until all threads have stopped, without reaping a process that has exited.
    #[cfg(target_os = "linux")]
    if signal == SIGSTOP {
        use nix::sys::wait::{Id, WaitPidFlag, waitid};
        waitid(Id::Pid(pid), WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
    }
    Ok(())
}

#[cfg(not(unix))]
pub fn send_signal(pid: u32, signal: Signal) -> io::Result<()> {
    Err(io::Error::other(format!("sending signal={signal:?} to pid={pid} requires Unix")))
}

/// Stops all threads without closing a socket.
#[cfg(unix)]
pub fn stop_current_process() -> ! {
    loop {
        nix::sys::signal::raise(nix::sys::signal::SIGSTOP).expect("SIGSTOP is a valid signal");
    }
}

/// A process can stop with open sockets only on Unix.
#[cfg(not(unix))]
pub fn stop_current_process() -> ! {
    std::process::abort()
}

/// Puts the child in its own process group, so that Ctrl-C reaches only the launcher.
pub fn isolate_process_group(command: &mut Command) -> &mut Command {
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(command, 0);
    command
}

/// Makes the kernel kill the process, stopped or not, when the thread of `parent_pid` that spawned
/// it ends. Spawning such a `command` forks the calling process.
#[cfg(target_os = "linux")]
pub fn bind_to_parent_lifetime(command: &mut Command, parent_pid: u32) {
    let configure_child = move || {
        nix::sys::prctl::set_pdeathsig(nix::sys::signal::SIGKILL)?;
        // The parent may have exited before prctl.
        if std::os::unix::process::parent_id() != parent_pid {
            return Err(nix::Error::ESRCH.into());
        }
        // The launcher disables huge pages, and a node must start as it does from a shell.
        // A kernel that rejects the call has none.
        _ = nix::sys::prctl::set_thp_disable(false);
        Ok(())
    };
    #[allow(unsafe_code)]
    // SAFETY: the closure makes three async-signal-safe system calls and does not allocate.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(command, configure_child);
    }
}

/// A process ends with its parent only on Linux.
#[cfg(not(target_os = "linux"))]
pub fn bind_to_parent_lifetime(_command: &mut Command, _parent_pid: u32) {}

/// Replaces this process with `argv`, which ends with `parent_pid`. Returns only on failure.
#[cfg(target_os = "linux")]
pub fn execute_as_child(argv: &[String], parent_pid: u32) -> io::Error {
    let mut command = Command::new(&argv[0]);
    bind_to_parent_lifetime(command.args(&argv[1..]), parent_pid);
    std::os::unix::process::CommandExt::exec(&mut command)
}

/// Returns `None` if the process has exited.
#[cfg(target_os = "linux")]
pub fn read_resource_usage(pid: u32) -> Option<ResourceUsage> {
    let stat = procfs::process::Process::new(pid as i32).ok()?.stat().ok()?;
    Some(ResourceUsage {
        cpu_us: (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second(),
        rss_bytes: stat.rss * procfs::page_size(),
    })
}

/// Resource usage is measured only on Linux.
#[cfg(not(target_os = "linux"))]
pub fn read_resource_usage(_pid: u32) -> Option<ResourceUsage> {
    None
}

/// Returns the number of datagrams that the kernel dropped at the sockets bound to `addresses`.
#[cfg(target_os = "linux")]
pub fn count_socket_drops(addresses: &[std::net::SocketAddr]) -> Option<u64> {
    // `procfs` does not parse the last column, `drops`.
    let table = std::fs::read_to_string("/proc/net/udp").ok()?;
    let parse_drops = |line: &str| {
        let mut columns = line.split_whitespace();
        let port = u16::from_str_radix(columns.nth(1)?.split_once(':')?.1, 16).ok()?;
        let drop_count: u64 = columns.next_back()?.parse().ok()?;
        addresses.iter().any(|address| address.port() == port).then_some(drop_count)
    };
    Some(table.lines().filter_map(parse_drops).sum())
}

/// Socket drops are measured only on Linux.
#[cfg(not(target_os = "linux"))]
pub fn count_socket_drops(_addresses: &[std::net::SocketAddr]) -> Option<u64> {
    None
}

/// Returns the local ports of the IPv4 TCP sockets of each process, in this network namespace.
#[cfg(target_os = "linux")]
pub fn list_tcp_ports(pids: &[Option<u32>]) -> Vec<Vec<u16>> {
    use procfs::process::{FDTarget, Process};
    let sockets = procfs::net::tcp().into_iter().flatten();
    let ports: std::collections::HashMap<_, _> =
        sockets.map(|socket| (socket.inode, socket.local_address.port())).collect();
    let list_ports = |pid: &Option<u32>| {
        let descriptors = pid.and_then(|pid| Process::new(pid as i32).ok()?.fd().ok());
        (descriptors.into_iter().flatten().flatten())
            .filter_map(|descriptor| match descriptor.target {
                FDTarget::Socket(inode) => ports.get(&inode).copied(),
                _ => None,
            })
            .collect()
    };
    pids.iter().map(list_ports).collect()
}

/// The sockets of a process are listed only on Linux.
#[cfg(not(target_os = "linux"))]
pub fn list_tcp_ports(_pids: &[Option<u32>]) -> Vec<Vec<u16>> {
    Vec::new()
}
