"""Measures how a machine spends its CPU time, and for how long each of its cores stalls."""

import argparse
import json
import multiprocessing
import os
import time
from pathlib import Path

from group import (
    get_reference,
    get_run_duration_s,
    load_scenario,
    run_command,
    wait_until_group_ready,
)

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SLEEP_S = 0.02
MIN_STALL_S = 0.03

#: The start of a stall in seconds from the first frame, and its duration in seconds.
Stall = tuple[float, float]


def read_cpu_ticks() -> list[int]:
    return [int(field) for field in Path("/proc/stat").read_text().split()[1 : len(CPU_STATES) + 1]]


def record_stalls(core: int, started_at_s: float, duration_s: float) -> list[Stall]:
    """Returns the times at which `core` woke a sleeping process at least `MIN_STALL_S` late."""
    os.sched_setaffinity(0, {core})
    stalls = []
    while (time_s := time.monotonic() - started_at_s) < duration_s:
        time.sleep(SLEEP_S)
        lateness_s = time.monotonic() - started_at_s - time_s - SLEEP_S
        if lateness_s >= MIN_STALL_S:
            stalls.append((round(time_s + SLEEP_S, 3), round(lateness_s, 3)))
    return stalls


def measure_machine(arguments: argparse.Namespace) -> None:
    """Writes the shares of `CPU_STATES` and each core's stalls, from the first frame to the last."""
    wait_until_group_ready(arguments.directory)
    reference = get_reference(arguments.directory)
    run_command(arguments.executable, "lab", "wait-for-start", "--reference", reference)
    duration_s = get_run_duration_s(load_scenario(arguments.directory))
    cores, started_at_s = sorted(os.sched_getaffinity(0)), time.monotonic()
    first_ticks = read_cpu_ticks()
    with multiprocessing.Pool(len(cores)) as pool:
        stalls = pool.starmap(record_stalls, [(core, started_at_s, duration_s) for core in cores], 1)
    ticks = [last - first for first, last in zip(first_ticks, read_cpu_ticks())]
    shares = {state: round(count / sum(ticks), 3) for state, count in zip(CPU_STATES, ticks)}
    output_path = arguments.output_directory / f"machine-{arguments.index}.json"
    output_path.write_text(json.dumps({"cpu_shares": shares, "stalls_by_core": stalls}))
