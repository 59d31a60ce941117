"""Runs one machine's hosts: whole sessions, and its share of the hosts of the large sessions."""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from group import (
    LARGE_SCENARIO_NAME,
    SCENARIO_NAME,
    get_reference,
    list_crew_options,
    list_partitions,
    load_scenario,
    run_command,
    start_process,
    wait_for_announcement,
    wait_until_group_ready,
)

FIRST_MEDIA_PORT = 7600
FIRST_API_PORT = 7500
QUEUE_DURATION_S = 0.1
#: A cap inside a virtual machine would otherwise lose capacity while that is descheduled.
BURST_DURATION_S = 0.04
API_TIMEOUT_S = 60
#: Above the numbers of the faults that the supervisors record.
FIRST_PARTITION_INDEX = 1000


def list_player_options(arguments: argparse.Namespace) -> list[object]:
    options = [arguments.directory / LARGE_SCENARIO_NAME, "--seed", arguments.seed]
    return [*options, "--record", arguments.output_directory / "large"]


def prepare_large_sessions(arguments: argparse.Namespace) -> None:
    """Discards the invitations, because each machine invites its own hosts."""
    wait_until_group_ready(arguments.directory)
    argv = [arguments.executable, "lab", "prepare", *list_player_options(arguments)]
    argv += ["--reference", get_reference(arguments.directory), *list_crew_options(arguments)]
    with tempfile.TemporaryDirectory() as invitation_directory:
        run_command(*argv, "--invitation-directory", invitation_directory)


def list_own_large_hosts(arguments: argparse.Namespace) -> list[tuple[str, str]]:
    """Returns a session and a host for each. No two are in the same session."""
    [settings] = load_scenario(arguments.directory, LARGE_SCENARIO_NAME)["sessions"]
    export = [arguments.executable, "manifest", "export", "--expanded"]
    export += list_crew_options(arguments)
    hosts = []
    for session in [f"{settings['name']}-{index}" for index in range(settings["count"])]:
        names = sorted(tomllib.loads(run_command(*export, "--session", session))["hosts"])
        if len(names) > arguments.count:
            sys.exit(f"count={arguments.count} is below the {len(names)} hosts of session={session}")
        hosts += [(session, name) for name in names]
    return hosts[arguments.index :: arguments.count]


@contextlib.contextmanager
def cap_uplinks(interface: str, host_count: int, rate_bps: float) -> Iterator[None]:
    """Caps what is sent from each host's media port. Other traffic bypasses the queues."""
    burst_bytes, queue_bytes = (
        round(rate_bps / 8 * duration_s) for duration_s in [BURST_DURATION_S, QUEUE_DURATION_S]
    )
    commands = [f"qdisc add dev {interface} root handle 1: htb direct_qlen 10000"]
    for index in range(host_count):
        class_id = f"1:{index + 1:x}"
        rate = f"rate {rate_bps:.0f}bit burst {burst_bytes} cburst {burst_bytes} quantum 1500"
        match = f"u32 match ip sport {FIRST_MEDIA_PORT + index} 0xffff"
        commands += [
            f"class add dev {interface} parent 1: classid {class_id} htb {rate}",
            f"qdisc add dev {interface} parent {class_id} bfifo limit {queue_bytes}",
            f"filter add dev {interface} parent 1: protocol ip {match} flowid {class_id}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
    try:
        yield
    finally:
        run_command("tc", "qdisc", "delete", "dev", interface, "root")


def wait_until_api_listens(token_path: Path, port: int) -> None:
    deadline_s = time.monotonic() + API_TIMEOUT_S
    while not (token_path.exists() and run_command("ss", "-Hltn", f"sport = :{port}")):
        if time.monotonic() > deadline_s:
            sys.exit(f"No host listens on port={port} after {API_TIMEOUT_S} s")
        time.sleep(0.2)


def start_large_hosts(
    arguments: argparse.Namespace, stack: contextlib.ExitStack
) -> list[subprocess.Popen]:
    """Returns the supervisors and the client, which exit when the run ends."""
    executable, crew_options = arguments.executable, list_crew_options(arguments)
    hosts = list_own_large_hosts(arguments)
    uplink = load_scenario(arguments.directory, LARGE_SCENARIO_NAME)["host_defaults"]["uplink"]
    rate_bps = 1e6 * float(uplink.removesuffix("Mbps"))
    stack.enter_context(cap_uplinks(arguments.interface, len(hosts), rate_bps))
    secret_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    options = [*list_player_options(arguments), "--reference", get_reference(arguments.directory)]
    processes, client_options = [], []
    for index, (session, host) in enumerate(hosts):
        name, media_port = f"{session}.{host}", FIRST_MEDIA_PORT + index
        invitation_path, key_path, token_path = (
            secret_directory / f"{name}.{suffix}" for suffix in ["invitation", "key", "token"]
        )
        invitation = [executable, "session", "invite", host, "--session", session, *crew_options]
        run_command(*invitation, "--output-file", invitation_path)
        api_address = f"127.0.0.1:{FIRST_API_PORT + index}"
        argv = [executable, "lab", "supervise", *options, *crew_options, "--host", name, "--"]
        argv += [executable, "host", "--invitation-file", invitation_path, "--key-file", key_path]
        argv += ["--api-token-file", token_path, "--api-listen", api_address]
        argv += ["--listen", f"0.0.0.0:{media_port}"]
        argv += ["--advertise", f"{arguments.address}:{media_port}"]
        argv += ["--stage-subcommand", "lab run-codec-model"]
        processes.append(stack.enter_context(start_process(*argv)))
        wait_until_api_listens(token_path, FIRST_API_PORT + index)
        client_options += ["--host", name, f"http://{api_address}", token_path]
    if hosts:
        client = start_process(executable, "lab", "play-hosts", *options, *client_options)
        processes.append(stack.enter_context(client))
    return processes


def play_large_crew(arguments: argparse.Namespace) -> None:
    """Starts at the time that shard 0 announces, and records the partitions of the replicas."""
    executable, reference = arguments.executable, get_reference(arguments.directory)
    start_at_s, options = wait_for_announcement(arguments), list_player_options(arguments)
    partitions = list_partitions(load_scenario(arguments.directory))
    for index, (start_s, end_s) in enumerate(partitions, FIRST_PARTITION_INDEX):
        fault = ["--directors", "--start-at", start_at_s + start_s, "--end-at", start_at_s + end_s]
        run_command(executable, "lab", "record-fault", *options, "--index", index, *fault)
    options += ["--reference", reference, "--start-at", start_at_s]
    run_command(executable, "lab", "play-crew", *options, *list_crew_options(arguments))


def run_hosts(arguments: argparse.Namespace) -> None:
    directory, executable, index = arguments.directory, arguments.executable, arguments.index
    wait_until_group_ready(directory)
    argv = [executable, "lab", "run-shard", directory / SCENARIO_NAME, "--json"]
    argv += ["--seed", arguments.seed, "--reference", get_reference(directory)]
    argv += ["--shard-index", index, "--shard-count", arguments.count]
    with contextlib.ExitStack() as stack:
        large_processes = start_large_hosts(arguments, stack)
        report = stack.enter_context((arguments.output_directory / f"hosts-{index}.json").open("w"))
        shard = start_process(*argv, *list_crew_options(arguments), stdout=report)
        processes = [*large_processes, stack.enter_context(shard)]
        if index == 0:
            play_large_crew(arguments)
        exit_codes = [process.wait() for process in processes]
    if large_processes:
        run_command(executable, "lab", "compact", arguments.output_directory / "large")
    sys.exit(1 if any(exit_codes) else 0)
