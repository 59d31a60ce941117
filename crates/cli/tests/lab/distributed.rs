use std::time::UNIX_EPOCH;

use trackmesh_lab::cluster::{DirectorGroup, HostNode, HostSettings, Launcher, reserve_port};

use super::*;

const START_DELAY: Duration = Duration::from_secs(8);

/// Starts a host as an operator would, and returns it with its `--host` argument.
async fn start_host(launcher: &Launcher, invitation_path: &Path) -> (HostNode, String) {
    let name = invitation_path.file_stem().unwrap().to_str().unwrap();
    let media_port = reserve_port().unwrap();
    let settings = HostSettings {
        node_name: name.to_owned(),
        invitation: trackmesh_support::read_secret_file(invitation_path).unwrap(),
        advertised_address: media_port.address,
        media_port,
        director_urls: Vec::new(),
        uplink_limit_bps: 25_000_000,
        trace: false,
    };
    let mut host = HostNode::create(launcher, settings).unwrap();
    host.node.start_process().unwrap();
    host.wait_until_joined().await.unwrap();
    let argument = format!("--host {name} {} nodes-1/{name}.token", host.api_url);
    (host, argument)
}

#[tokio::test]
async fn separately_recorded_parts_merge_into_one_report() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), ["duration = \"5s\"", LIGHT_SESSION].concat())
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
    let mut hosts = Vec::new();
    for entry in std::fs::read_dir(directory.join("invitations")).unwrap() {
        hosts.push(start_host(&launcher, &entry.unwrap().path()).await);
    }

    let start_at = (UNIX_EPOCH.elapsed().unwrap() + START_DELAY).as_secs();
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

    let report: Report =
        serde_json::from_str(&run_command(directory, "lab check run --json")).unwrap();
    assert_promises_exercised(&report, &[Rule::P1, Rule::P2, Rule::P4]);
    assert!(report.metrics.clock_error_ms > 0.0);
}
