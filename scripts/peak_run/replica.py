"""Runs one replica, cuts it off as the scenario says, and measures it."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from group import (
    CLOCK_PORT,
    fetch_gauges,
    get_reference,
    get_run_duration_s,
    list_partitions,
    list_replicas,
    load_scenario,
    run_command,
    start_process,
    wait_until_ready,
)

NFT_TABLE = "inet trackmesh_peak"
SAMPLE_INTERVAL_S = 0.25


def set_partition(replicas: list[str], is_isolated: bool) -> None:
    """Silently drops this machine's connections from and to the ports of all replicas."""
    ports = ", ".join({address.rpartition(":")[2] for address in replicas})
    script = f"table {NFT_TABLE}\ndelete table {NFT_TABLE}\n"
    for hook, interface in [("input", "iif"), ("output", "oif")] if is_isolated else []:
        rules = [f"{interface} != lo tcp {end} {{ {ports} }} drop" for end in ["sport", "dport"]]
        chain = f"chain {hook} {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }}"
        script += f"table {NFT_TABLE} {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def sample_process(pid: int) -> dict[str, float]:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return {"cpu_s": cpu_s, "rss_mib": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20}


def run_replica(arguments: argparse.Namespace) -> None:
    directory, executable, index = arguments.directory, arguments.executable, arguments.index
    replicas, reference = list_replicas(directory), get_reference(directory)
    scenario = load_scenario(directory)
    end_s = get_run_duration_s(scenario)
    partitions = list(list_partitions(scenario, index))
    port = replicas[index].rpartition(":")[2]
    log_path = arguments.output_directory / f"replica-{index}.log"
    with contextlib.ExitStack() as stack:
        data = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "data"
        if index == 0:
            shutil.copytree(directory / "data", data)
            clock = [executable, "lab", "clock", "--listen", f"0.0.0.0:{CLOCK_PORT}"]
            stack.enter_context(start_process(*clock))
        if partitions:
            set_partition(replicas, False)
            stack.callback(set_partition, replicas, False)
        argv = [executable, "director", "--group-file", directory / "group.toml"]
        argv += ["--data-directory", data, "--advertise", replicas[index]]
        argv += ["--listen", f"0.0.0.0:{port}"]
        log = stack.enter_context(log_path.open("w"))
        director = stack.enter_context(start_process(*argv, stderr=log))
        wait_until_ready(replicas[0])
        run_command(executable, "lab", "wait-for-start", "--reference", reference)
        started_at, first_sample = time.monotonic(), sample_process(director.pid)
        summary = {"replica": index, "leads_before_partitions": [], "rss_max_mib": 0}
        is_isolated = False
        while (time_s := time.monotonic() - started_at) < end_s:
            if is_isolated != any(start <= time_s < end for start, end in partitions):
                is_isolated = not is_isolated
                set_partition(replicas, is_isolated)
            elif any(0 < start - time_s - 2 <= SAMPLE_INTERVAL_S for start, _ in partitions):
                gauges = fetch_gauges(f"127.0.0.1:{port}")
                summary["leads_before_partitions"].append(gauges.get("is_leader") == 1)
            sample = sample_process(director.pid)
            summary["rss_max_mib"] = max(summary["rss_max_mib"], sample["rss_mib"])
            time.sleep(SAMPLE_INTERVAL_S - (time.monotonic() - started_at) % SAMPLE_INTERVAL_S)
        summary["cores"] = round((sample["cpu_s"] - first_sample["cpu_s"]) / end_s, 2)
        summary["raft_term"] = fetch_gauges(f"127.0.0.1:{port}").get("raft_term")
        errors = [line for line in log_path.read_text().splitlines() if "ERROR" in line]
        summary |= {"errors": errors[:5], "passed": director.poll() is None and not errors}
    (arguments.output_directory / f"replica-{index}.json").write_text(json.dumps(summary))
