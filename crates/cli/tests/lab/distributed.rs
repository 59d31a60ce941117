use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use trackmesh_lab::cluster::{DirectorGroup, Launcher, ReservedPort, reserve_port};

use super::*;

const START_DELAY: Duration = Duration::from_secs(8);

const SCENARIO_HEADER: &str = r#"
duration = "10s"
faults = [{ at = "2s", kind = "hang", duration = "3s" }]
"#;

const FLEET_SCENARIO: &str = r#"
warm_up = "1s"
duration = "9s"
sessions = [{ carries_media = false, generator = { host_count = 8, change_interval = "500ms" } }]
faults = [
    { at = "0s", kind = "hang", victim.host = "host-01" },
    { at = "0s", kind = "crash", victim.host = "host-02", duration = "2s" },
    { at = "1s", kind = "director_power_loss", victim = "follower", duration = "1s" },
    { at = "4s", kind = "director_disk_loss", victim = "follower", duration = "1s" },
]
"#;

fn start_clock(directory: &Path) -> (Node, ReservedPort) {
    let port = reserve_port().unwrap();
    let clock = start_command(directory, &["lab", "clock", "--listen", &port.address.to_string()]);
    wait_until("the clock listens", || {
        std::fs::read_to_string(&clock.log_path).unwrap().contains("serving")
    });
    (clock, port)
}

fn start_supervisor(directory: &Path, options: &str, node_arguments: &str) -> Node {
    let supervisor = format!("lab supervise {options} --");
    let arguments =
        supervisor.split_whitespace().chain([EXECUTABLE]).chain(node_arguments.split_whitespace());
    start_command(directory, &arguments.collect::<Vec<_>>())
}

/// Starts a host as an operator would, and returns its supervisor with its `--host` argument.
fn start_host(directory: &Path, options: &str, name: &str) -> (Node, String) {
    let api_port = reserve_port().unwrap();
    let api_address = api_port.address;
    let options = format!("{options} --start-at-file start --host {name}");
    let host = format!(
        "host --invitation-file invitations/{name}.invitation --key-file {name}.key \
         --uplink-limit 25Mbps --listen 127.0.0.1:0 --api-listen {api_address} \
         --api-token-file {name}.token"
    );
    let node = start_supervisor(directory, &options, &host);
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
    let (_clock, clock_port) = start_clock(directory);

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

#[test]
fn parts_learn_the_start_time_and_record_the_faults_of_control_hosts_and_disks() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), FLEET_SCENARIO).unwrap();
    let (_clock, clock_port) = start_clock(directory);
    let ports = [(); 3].map(|()| reserve_port().unwrap());
    let addresses = ports.each_ref().map(|port| port.address.to_string());
    let replicas = addresses.join(" --replica ");
    run_command(
        directory,
        &format!(
            "director init --group-file group --token-file token --data-directory data-0 \
             --replica {replicas}"
        ),
    );
    let common = format!("--reference {} --record run", clock_port.address);
    let urls = addresses.join(",http://");
    let crew = format!("scenario.toml {common} --token-file token --director http://{urls}");
    let mut parts = Vec::new();
    for (index, address) in addresses.iter().enumerate() {
        parts.push(start_supervisor(
            directory,
            &format!("{crew} --replica {index} --disposable-data-directory data-{index}"),
            &format!(
                "lab run-node director --group-file group --data-directory data-{index} \
                 --listen {address}"
            ),
        ));
    }
    run_command(directory, &format!("lab prepare {crew} --invitation-directory ."));
    let shard = format!("lab play-control-hosts {common} --roster-file control-hosts.roster");
    parts.push(start_command(directory, &shard.split_whitespace().collect::<Vec<_>>()));
    run_command(directory, &format!("lab play-crew {crew}"));
    for part in &mut parts {
        wait_until("the part exits", || part.poll_exit().is_some());
    }

    let report: Report =
        serde_json::from_str(&run_command(directory, "lab check run --json")).unwrap();
    assert_promises_exercised(&report, &[Rule::P1]);
    assert_eq!(report.faults.len(), 4);
    let logs = (0..3).map(|index| directory.join(format!("run/replica-{index}.log")));
    let logs: String = logs.map(|path| std::fs::read_to_string(path).unwrap()).collect();
    let starts = logs.lines().filter(|line| line.contains("the replica is listening"));
    let replica_ids: Vec<_> =
        starts.map(|line| line.split_once("replica_id=").unwrap().1).collect();
    // Both victims restart, and the one without its disk takes a new ID.
    assert_eq!((replica_ids.len(), BTreeSet::from_iter(&replica_ids).len()), (5, 4));
}
