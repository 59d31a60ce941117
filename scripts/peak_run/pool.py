"""Runs one machine of the relay pool."""

import argparse
import json
import signal
import tempfile
import time
from pathlib import Path

from group import (
    get_reference,
    get_run_duration_s,
    list_crew_options,
    load_scenario,
    parse_seconds,
    run_command,
    start_process,
    wait_for_announcement,
    wait_until_group_ready,
)

POOL_PORT = 7700


def run_pool_machine(arguments: argparse.Namespace) -> None:
    directory, executable = arguments.directory, arguments.executable
    name, scenario = f"pool-{arguments.index}", load_scenario(directory)
    wait_until_group_ready(directory)
    crew_options = list_crew_options(arguments)
    log_path = arguments.output_directory / f"{name}.log"
    with tempfile.TemporaryDirectory() as secret_directory, log_path.open("w") as log:
        credential_path = Path(secret_directory) / "credential"
        creation = [executable, "relay", "create", name, "--output-file", credential_path]
        run_command(*creation, *crew_options)
        argv = [executable, "relay", "--credential-file", credential_path]
        argv += ["--uplink-limit", "1Gbps", "--listen", f"0.0.0.0:{POOL_PORT}"]
        argv += ["--advertise", f"{arguments.address}:{POOL_PORT}"]
        # A session whose hosts are still joining gets pool machines, and keeps them for a minute.
        wait_for_announcement(arguments)
        with start_process(*argv, stderr=log) as relay:
            run_command(executable, "lab", "wait-for-start", "--reference", get_reference(directory))
            started_at_s, warm_up_s = time.monotonic(), parse_seconds(scenario["warm_up"])

            def sleep_until(time_s: float) -> None:
                time.sleep(max(0, started_at_s + time_s - time.monotonic()))

            sleep_until(warm_up_s)
            listing = json.loads(run_command(executable, "relay", "list", "--json", *crew_options))
            if arguments.hang_at is not None:
                sleep_until(warm_up_s + parse_seconds(arguments.hang_at))
                relay.send_signal(signal.SIGSTOP)
            sleep_until(get_run_duration_s(scenario))
            summary = next(entry for entry in listing["relays"] if entry["name"] == name)
            summary["passed"] = relay.poll() is None
            relay.kill()
    (arguments.output_directory / f"{name}.json").write_text(json.dumps(summary))
