"""The directory that all machines share, and access to the director group that it describes."""

import argparse
import contextlib
import re
import shutil
import ssl
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import IO
from urllib.request import urlopen

CLOCK_PORT = 7490
SCENARIO_NAME = "scenario.toml"
LARGE_SCENARIO_NAME = "large-scenario.toml"
# Covers the clients' last reads.
DRAIN_S = 5
READINESS_TIMEOUT_S = 300


def run_command(*argv: object) -> str:
    return subprocess.check_output([str(argument) for argument in argv], text=True).strip()


@contextlib.contextmanager
def start_process(
    *argv: object, stdout: IO | int | None = None, stderr: IO | None = None
) -> Iterator[subprocess.Popen]:
    texts = [str(argument) for argument in argv]
    with subprocess.Popen(texts, stdout=stdout, stderr=stderr, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def list_replicas(directory: Path) -> list[str]:
    return tomllib.loads((directory / "group.toml").read_text())["replicas"]


def get_reference(directory: Path) -> str:
    return f"{list_replicas(directory)[0].rpartition(':')[0]}:{CLOCK_PORT}"


def list_crew_options(arguments: argparse.Namespace) -> list[object]:
    group_path = arguments.directory / "group.toml"
    urls = run_command(arguments.executable, "director", "urls", "--group-file", group_path)
    return ["--director", urls, "--token-file", arguments.directory / "token"]


def wait_for_announcement(arguments: argparse.Namespace) -> float:
    """Returns the time of the first frame on the reference clock, as soon as it is announced."""
    wait = ["lab", "wait-for-start", "--reference", get_reference(arguments.directory)]
    with start_process(arguments.executable, *wait, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        return float(process.stdout.readline())


def load_scenario(directory: Path, name: str = SCENARIO_NAME) -> dict:
    return tomllib.loads((directory / name).read_text())


def parse_seconds(duration: str) -> float:
    if not re.fullmatch(r"[\d.]+s", duration):
        sys.exit(f"duration={duration!r} must be in seconds, such as 10s")
    return float(duration[:-1])


def get_run_duration_s(scenario: dict) -> float:
    return parse_seconds(scenario["warm_up"]) + parse_seconds(scenario["duration"]) + DRAIN_S


def list_partitions(scenario: dict, index: int | None = None) -> Iterator[tuple[float, float]]:
    """Yields the start and end of each partition, in seconds from the first frame.

    With `index`, it yields only those of that replica.
    """
    for fault in scenario.get("faults", []):
        if fault["kind"] == "partition":
            if "jitter" in fault or not all(isinstance(item, dict) for item in fault["victims"]):
                sys.exit(f"fault={fault} must name its replicas by index, and have no jitter")
            if index is None or {"replica": index} in fault["victims"]:
                start_s = parse_seconds(scenario["warm_up"]) + parse_seconds(fault["at"])
                yield start_s, start_s + parse_seconds(fault["duration"])


def fetch_gauges(address: str) -> dict[str, float]:
    """Returns no gauge if the replica does not answer. The request carries no secret."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    try:
        with urlopen(f"https://{address}/metrics", timeout=1, context=context) as response:
            text = response.read().decode()
    except OSError:
        return {}
    gauges = re.findall(r"^trackmesh_director_(\w+) (\S+)$", text, re.MULTILINE)
    return {name: float(value) for name, value in gauges}


def wait_until_ready(address: str) -> None:
    deadline = time.monotonic() + READINESS_TIMEOUT_S
    while not fetch_gauges(address).get("has_leader"):
        if time.monotonic() > deadline:
            sys.exit(f"replica={address} has no leader after {READINESS_TIMEOUT_S} s")
        time.sleep(1)


def wait_until_group_ready(directory: Path) -> None:
    for address in list_replicas(directory):
        wait_until_ready(address)


def initialize_group(arguments: argparse.Namespace) -> None:
    directory = arguments.directory
    directory.mkdir(mode=0o700, parents=True)
    shutil.copy(arguments.scenario, directory / SCENARIO_NAME)
    shutil.copy(arguments.large_scenario, directory / LARGE_SCENARIO_NAME)
    argv = [arguments.executable, "director", "init", "--group-file", directory / "group.toml"]
    argv += ["--token-file", directory / "token", "--data-directory", directory / "data"]
    subprocess.check_call([*argv, *(f"--replica={address}" for address in arguments.replicas)])
