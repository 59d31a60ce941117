use nix::sys::signal::{SIGKILL, SIGSTOP, SIGTERM, Signal, kill};
use nix::unistd::Pid;
use trackmesh_lab::cluster::ClusterDescription;

use super::*;

fn send_signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
}

/// A process that has exited but is not reaped has an empty command line.
fn is_running(pid: u32) -> bool {
    std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|bytes| !bytes.is_empty())
}

#[test]
fn no_running_or_stopped_node_outlives_the_launcher() {
    let directory = tempfile::tempdir().unwrap();
    let description_path = directory.path().join("cluster.json");
    for signal in [SIGTERM, SIGKILL] {
        let arguments = ["up", "--hosts", "2", "--directory", directory.path().to_str().unwrap()];
        let mut launcher = start_command(directory.path(), &arguments);
        wait_until("cluster.json exists", || description_path.exists());
        let cluster: ClusterDescription =
            serde_json::from_slice(&std::fs::read(&description_path).unwrap()).unwrap();
        let director_pids = cluster.directors.iter().map(|director| director.pid);
        let pids: Vec<_> = director_pids.chain(cluster.hosts.iter().map(|host| host.pid)).collect();
        assert_eq!(pids.iter().filter(|&&pid| is_running(pid)).count(), 5);

        send_signal(cluster.hosts[0].pid, SIGSTOP);
        send_signal(launcher.pid().unwrap(), signal);
        wait_until("the launcher exits", || launcher.poll_exit().is_some());
        wait_until("all nodes exit", || !pids.iter().any(|&pid| is_running(pid)));
        assert_eq!(description_path.exists(), signal == SIGKILL);
    }
}

#[tokio::test]
async fn node_that_fails_to_start_is_reported_with_its_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut node = start_command(directory.path(), &["host", "--uplink-limit", "25 parsecs"]);
    let result = node.wait_until_ready::<()>(async || anyhow::bail!("not ready")).await;
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("ended during start-up") && message.contains("25 parsecs"),
        "{message}"
    );
}
