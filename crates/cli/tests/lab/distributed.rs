use std::time::UNIX_EPOCH;

use trackmesh_lab::cluster::{DirectorGroup, Launcher, reserve_port};

use super::*;

const START_DELAY: Duration = Duration::from_secs(8);

const SCENARIO_HEADER: &str = r#"
duration = "10s"
faults = [{ at = "2s", kind = "hang", duration = "3s" }]
"#;

/// Starts a host as an operator would, and returns its supervisor with its `--host` argument.
fn start_host(directory: &Path, options: &str, name: &str) -> (Node, String) {
    let api_port = reserve_port().unwrap();
    let api_address = api_port.address;
    let supervisor = format!("lab supervise {options} --start-at-file start --host {name} --");
    let host = format!(
        "host --invitation-file invitations/{name}.invitation --key-file {name}.key \
         --uplink-limit 25Mbps --listen 127.0.0.1:0 --api-listen {api_address} \
         --api-token-file {name}.token"
    );
    let arguments =
        supervisor.split_whitespace().chain([EXECUTABLE]).chain(host.split_whitespace());
    let node = start_command(directory, &arguments.collect::<Vec<_>>());
    wait_until("the host has started", || {
        let log = std::fs::read_to_string(directory.join(format!("run/daemon-{name}.log")));
        log.is_ok_and(|log| log.contains("host started"))
    });
    (node, format!("--host {name} http://{api_address} {name}.token"))
}

#[tokio::test]
async fn separately_recorded_parts_merge_into_one_report() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), [SCENARIO_HEADER, LIGHT_SESSION].concat())
        .unwrap();
    let launcher = Launcher::create(EXECUTABLE.as_ref(), directory).unwrap();
    let group = DirectorGroup::start(&launcher, 3, |_, address| Ok(address)).await.unwrap();
    let clock_port = reserve_port().unwrap();
    let clock =
        start_command(directory, &["lab", "clock", "--listen", &clock_port.address.to_string()]);
    wait_until("the clock listens", || {
        std::fs::read_to_string(&clock.log_path).unwrap().contains("serving")
    });

    let common = format!("scenario.toml --hosts 4 --reference {} --record run", clock_port.address);
    let directors = format!(
        "--director {} --token-file nodes-1/administrator.token",
        group.list_urls().join(",")
    );
    run_command(
        directory,
        &format!("lab prepare {common} {directors} --invitation-directory invitations"),
    );
    let options = format!("{common} {directors}");
    let mut hosts =
        [0, 1, 2, 3].map(|index| start_host(directory, &options, &format!("host-0{index}")));

    let start_at = (UNIX_EPOCH.elapsed().unwrap() + START_DELAY).as_secs();
    std::fs::write(directory.join("start.tmp"), start_at.to_string()).unwrap();
    std::fs::rename(directory.join("start.tmp"), directory.join("start")).unwrap();
    let common = format!("{common} --start-at {start_at}");
    let commands = [
        format!("lab play-crew {common} {directors}"),
        format!("lab play-hosts {common} {} {}", hosts[0].1, hosts[1].1),
        format!("lab play-hosts {common} {} {}", hosts[2].1, hosts[3].1),
    ];
    std::thread::scope(|scope| {
        for arguments in &commands {
            scope.spawn(move || run_command(directory, arguments));
        }
    });

    for (supervisor, _) in &mut hosts {
        wait_until("the supervisor exits", || supervisor.poll_exit().is_some());
    }

    run_command(directory, "lab compact run");
    let report: Report =
        serde_json::from_str(&run_command(directory, "lab check run --json")).unwrap();
    assert_promises_exercised(&report, &[Rule::P1, Rule::P2, Rule::P3, Rule::P4, Rule::P7]);
    assert!(report.metrics.host_rss_max_mib.is_some());
    assert!(report.metrics.clock_error_ms > 0.0);
}
