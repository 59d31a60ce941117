"""Runs jobs side by side, each with its own log, temporary directory and process group."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from jobs import RULES, Job
from stalls import StallMonitor, StolenTime

POLL_INTERVAL_S = 0.01
#: From SIGTERM to SIGKILL.
TERMINATION_TIMEOUT_S = 10
FIRST_PROBE_DURATION_S = 3
#: Once the machine has stalled, it must pass a probe of this duration.
PROBE_DURATION_S = 30
PROBE_INTERVAL_S = 15


@dataclass
class Result:
    job: Job
    #: `None` if the job passed.
    failure: str | None
    wall_s: float
    cpu_s: float
    log_path: Path
    stolen_time: StolenTime


def list_available_cores() -> list[int]:
    if hasattr(os, "sched_getaffinity"):
        return sorted(os.sched_getaffinity(0))
    return list(range(os.cpu_count() or 1))


class Process:
    def __init__(self, job: Job, cores: list[int], directory: Path, stall_timeout_s: int) -> None:
        self.job, self.cores, self.directory = job, cores, directory
        self.timeout_s = job.rule.timeout_s + stall_timeout_s
        self.stolen_time = StolenTime()
        self.log_path = directory.with_suffix(".log")
        self.started_at_s = time.monotonic()
        self.is_timed_out = False
        directory.mkdir()
        environment = dict.fromkeys(["TMPDIR", "XDG_DATA_HOME"], str(directory))
        environment["STALL_TIMEOUT_S"] = str(stall_timeout_s)
        is_pinned = job.rule.core_count > 0 and hasattr(os, "sched_setaffinity")
        pinning_argv = ["taskset", "--cpu-list", ",".join(map(str, cores))] if is_pinned else []
        with self.log_path.open("w") as log:
            print(f"job={job.name}", file=log, flush=True)
            self.child = subprocess.Popen(
                pinning_argv + job.argv,
                cwd=job.directory,
                env={**os.environ, **job.environment, **environment},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # In a session of its own, Linux would ignore the priority of a lint.
                process_group=0,
            )

    def signal_group(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(self.child.pid, signal_number)

    def poll_result(self) -> Result | None:
        wall_s = time.monotonic() - self.started_at_s
        pid, status, usage = os.wait4(self.child.pid, os.WNOHANG)
        if pid == 0:
            if wall_s > self.timeout_s + TERMINATION_TIMEOUT_S:
                self.signal_group(signal.SIGKILL)
            elif wall_s > self.timeout_s and not self.is_timed_out:
                self.is_timed_out = True
                self.signal_group(signal.SIGTERM)
            return None
        # A process that the job left would use the cores of the next one.
        self.signal_group(signal.SIGKILL)
        self.child.returncode = os.waitstatus_to_exitcode(status)
        failure = None
        if self.is_timed_out:
            failure = f"exceeded timeout_s={self.timeout_s:.0f}"
        elif self.child.returncode != 0:
            failure = f"exit_code={self.child.returncode}"
        else:
            shutil.rmtree(self.directory, ignore_errors=True)
        cpu_s = usage.ru_utime + usage.ru_stime
        return Result(self.job, failure, wall_s, cpu_s, self.log_path, self.stolen_time)


class Scheduler:
    """A job with real deadlines gets cores of its own, once all jobs without any have ended.

    It does not start while the machine stalls, unless the run is older than `stall_timeout_s`.
    """

    def __init__(
        self, log_directory: Path, on_result: Callable[[Result], None], stall_timeout_s: float
    ) -> None:
        self.log_directory, self.on_result = log_directory, on_result
        self.cores = list_available_cores()
        self.processes: list[Process] = []
        self.started_count = 0
        self.stall_monitor = StallMonitor(self.cores)
        self.stall_deadline_s = time.monotonic() + stall_timeout_s

    def start_job(self, job: Job, cores: list[int]) -> None:
        self.started_count += 1
        # Short, because the path of a Unix socket in it is limited to 108 bytes.
        directory = self.log_directory / str(self.started_count)
        remaining_s = max(round(self.stall_deadline_s - time.monotonic()), 0)
        stall_timeout_s = remaining_s if job.rule.is_stall_limited else 0
        self.processes.append(Process(job, cores, directory, stall_timeout_s))

    def run_jobs(self, jobs: list[Job]) -> None:
        """Returns when `jobs` and those that `start_job` has started have ended."""
        pending_jobs = sorted(jobs, key=lambda job: RULES.index(job.rule))
        has_deadlines = any(job.rule.core_count > 0 for job in jobs)
        if has_deadlines and self.may_wait():
            self.stall_monitor.run_probe(FIRST_PROBE_DURATION_S)
        while pending_jobs or self.processes:
            if not (has_deadlines and self.stall_monitor.is_stalling and self.may_wait()):
                pending_jobs = self.start_fitting_jobs(pending_jobs)
            if not self.processes:
                self.wait_until_stalls_end()
            while self.processes and not self.collect_results():
                time.sleep(POLL_INTERVAL_S)
                stolen_ticks = self.stall_monitor.sample_cores()
                for process in self.processes:
                    process.stolen_time.add_sample(stolen_ticks, process.cores)

    def may_wait(self) -> bool:
        return time.monotonic() < self.stall_deadline_s

    def wait_until_stalls_end(self) -> None:
        started_at_s = time.monotonic()
        print("== The hypervisor stalls this machine; jobs with real deadlines wait", flush=True)
        while self.stall_monitor.is_stalling and self.may_wait():
            time.sleep(PROBE_INTERVAL_S)
            self.stall_monitor.run_probe(PROBE_DURATION_S)
        outcome = "continue" if self.stall_monitor.is_stalling else "have ended"
        print(f"== After {time.monotonic() - started_at_s:.0f} s the stalls {outcome}", flush=True)

    def start_fitting_jobs(self, jobs: list[Job]) -> list[Job]:
        """Returns the jobs that must wait."""
        used_cores = {core for process in self.processes for core in process.cores}
        free_cores = [core for core in self.cores if core not in used_cores]
        remaining_jobs = []
        for job in jobs:
            core_count = min(max(job.rule.core_count, 1), len(self.cores))
            if core_count <= len(free_cores):
                self.start_job(job, free_cores[:core_count])
                free_cores = free_cores[core_count:]
            else:
                remaining_jobs.append(job)
        return remaining_jobs

    def collect_results(self) -> bool:
        """Returns whether a job has ended."""
        process_count = len(self.processes)
        for process in list(self.processes):
            if result := process.poll_result():
                self.processes.remove(process)
                self.on_result(result)
        return len(self.processes) < process_count

    def terminate_jobs(self) -> None:
        for process in self.processes:
            process.signal_group(signal.SIGTERM)
