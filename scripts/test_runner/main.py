"""Builds and runs the tests: first those on virtual time, then those with real deadlines."""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from jobs import Job, build_test_jobs, create_lint_job, list_lint_jobs
from report import Report
from scheduler import Scheduler


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument(
        "patterns",
        nargs="*",
        type=re.compile,
        metavar="PATTERN",
        help="run only the tests whose name contains one of these regular expressions",
    )
    parser.add_argument(
        "--quick",
        action="store_true",
        help="omit the tests that simulate many sessions, or start a cluster or a browser",
    )
    parser.add_argument("--lint", action="store_true", help="also run scripts/lint")
    parser.add_argument("--list", action="store_true", help="print each test's own cores and name")
    parser.add_argument(
        "--repeat", type=int, default=1, metavar="N", help="run each test N times; all must pass"
    )
    parser.add_argument(
        "--stall-timeout",
        type=float,
        default=0,
        metavar="MINUTES",
        help="until the run is this old, start no test with real deadlines while a hypervisor "
        "stalls the machine",
    )
    return parser.parse_args()


def select_jobs(arguments: argparse.Namespace) -> list[Job]:
    patterns = arguments.patterns
    jobs = [
        job
        for job in build_test_jobs()
        if (job.rule.is_quick or not arguments.quick)
        and (not patterns or any(pattern.search(job.name) for pattern in patterns))
    ] * arguments.repeat
    if not jobs:
        texts = [pattern.pattern for pattern in patterns]
        sys.exit(f"No test is selected by patterns={texts} with repeat={arguments.repeat}")
    return jobs


def run_tests(arguments: argparse.Namespace, scheduler: Scheduler, report: Report) -> None:
    started_at_s = time.monotonic()

    def print_phase(description: str) -> None:
        elapsed_s = time.monotonic() - started_at_s
        print(f"== After {elapsed_s:.0f} s and {report.cpu_s:.0f} CPU-s: {description}", flush=True)

    for job in list_lint_jobs() if arguments.lint else []:
        scheduler.start_job(job, cores=[])
    jobs = select_jobs(arguments)
    if not arguments.lint and any(job.name.startswith("web/windows/") for job in jobs):
        # This lint builds the program that they run.
        scheduler.start_job(create_lint_job("windows"), cores=[])
    for description, has_deadlines, is_stall_limited in [
        ("on virtual time", False, False),
        ("with real deadlines", True, False),
        ("that record faults in real time", True, True),
    ]:
        phase_jobs = [
            job
            for job in jobs
            if (job.rule.core_count > 0, job.rule.is_stall_limited)
            == (has_deadlines, is_stall_limited)
        ]
        print_phase(f"{len(phase_jobs)} jobs {description}, on {len(scheduler.cores)} cores")
        scheduler.run_jobs(phase_jobs)
    print_phase("finished")


def main() -> int:
    arguments = parse_arguments()
    if arguments.list:
        for job in select_jobs(arguments):
            print(f"{job.rule.core_count:2} {job.name}")
        return 0
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    log_directory = Path(tempfile.mkdtemp(prefix="trackmesh-test-"))
    report = Report()
    scheduler = Scheduler(log_directory, report.add_result, 60 * arguments.stall_timeout)
    try:
        run_tests(arguments, scheduler, report)
    finally:
        scheduler.terminate_jobs()
        if not report.failures:
            shutil.rmtree(log_directory, ignore_errors=True)
    report.print_summary()
    return 1 if report.failures else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except subprocess.CalledProcessError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit("Interrupted")
