//! Runs a test in its own user, network, mount and process namespaces.

use std::fs::File;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use nix::sched::{CloneFlags, setns};

const ISOLATION_VARIABLE: &str = "TRACKMESH_TEST_IS_ISOLATED";
const UNSHARE_OPTIONS: &str = "--map-root-user --net --mount --pid --kill-child --mount-proc";
/// Reached only by a failing test.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Uses each kernel feature that the tests need.
const FEATURE_PROBE: &str = "
    mount -t tmpfs none /run; ip netns add probe
    ip link add name bridge0 type bridge; ip link add name left type veth peer name right
    tc qdisc add dev left root tbf rate 1mbit burst 10k latency 1ms
    nft 'table ip nat { chain output { type nat hook postrouting priority 0; masquerade; }; }'";

fn build_isolated_command() -> Command {
    let mut command = Command::new("unshare");
    command.args(UNSHARE_OPTIONS.split(' ')).env(ISOLATION_VARIABLE, "1");
    command.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin:/sbin");
    command
}

/// Restarts the calling test in new namespaces, where it runs `test`. They have no route to any
/// real network, and every process in them ends with the test.
pub fn run_isolated(test: impl AsyncFnOnce()) {
    if std::env::var_os(ISOLATION_VARIABLE).is_some() {
        run_script("mount -t tmpfs none /run; ip link set lo up");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        return runtime.block_on(test());
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let probe = build_isolated_command().args(["sh", "-ec", FEATURE_PROBE]).output();
    if !probe.as_ref().is_ok_and(|output| output.status.success()) {
        let reason = format!("needs root or user namespaces, nftables and iproute2: {probe:?}");
        assert!(std::env::var_os("CI").is_none(), "test {name} {reason}");
        // The test harness would capture `eprintln!`.
        return writeln!(std::io::stderr().lock(), "SKIPPED {name}: {reason}").unwrap();
    }
    let mut command = build_isolated_command();
    command.arg(std::env::current_exe().unwrap());
    command.args([&name, "--exact", "--nocapture", "--include-ignored"]);
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    println!("{text}");
    assert!(output.status.success() && text.contains("1 passed"), "the isolated test failed");
}

/// Runs `script` in the current network namespace, and returns its standard output.
pub fn run_script(script: &str) -> String {
    read_output(Command::new("sh").args(["-ec", script]))
}

pub fn read_output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "command={command:?} output={output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// While it exists, the thread's new sockets and processes belong to another network namespace.
pub struct NamespaceGuard(File);

pub fn enter_namespace(name: &str) -> NamespaceGuard {
    let previous = File::open("/proc/thread-self/ns/net").unwrap();
    setns(File::open(format!("/run/netns/{name}")).unwrap(), CloneFlags::CLONE_NEWNET).unwrap();
    NamespaceGuard(previous)
}

impl Drop for NamespaceGuard {
    fn drop(&mut self) {
        setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, poll).await;
    assert!(result.is_ok(), "condition={description:?} exceeded timeout={WAIT_TIMEOUT:?}");
}
