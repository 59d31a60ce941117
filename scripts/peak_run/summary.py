"""Checks the recording of the large sessions, and summarizes the reports of all machines."""

import argparse
import json
import subprocess
import sys

SUMMED_METRICS = ["media_host_count", "expected_frames", "missed_frames", "shed_subscriptions"]
MAXIMIZED_METRICS = [
    "max_decodable_freeze_ms",
    "first_picture_latency_p99_ms",
    "commit_latency_p50_ms",
    "commit_latency_p99_ms",
    "changes_resume_after_fault_ms",
]


def summarize_reports(reports: list[dict]) -> dict:
    summary: dict = {name: sum(report[name] for report in reports) for name in SUMMED_METRICS}
    for name in MAXIMIZED_METRICS:
        values = [report[name] for report in reports]
        summary[f"worst_{name}"] = None if None in values else max(values, default=None)
    violations = [item for report in reports for item in report["violations"]]
    return summary | {"violation_count": len(violations), "violations": violations[:20]}


def print_summary(arguments: argparse.Namespace) -> None:
    def read_files(pattern: str) -> dict[str, dict]:
        paths = sorted(arguments.directory.rglob(pattern))
        return {path.stem: json.loads(path.read_text() or '{"passed": false}') for path in paths}

    check = [arguments.executable, "lab", "check", arguments.directory, "--json"]
    check += ["--criteria", next(arguments.directory.rglob("criteria.json"))]
    with (arguments.directory / "large.json").open("w") as large_report:
        subprocess.run(check, stdout=large_report, check=False)
    shards, large = read_files("hosts-*.json"), read_files("large.json")
    servers = read_files("replica-*.json") | read_files("pool-*.json")
    failed = [name for name, part in (shards | large | servers).items() if not part["passed"]]
    shard_reports, large_reports = (
        [report for report in parts.values() if "violations" in report] for parts in [shards, large]
    )
    lateness = [report["harness"]["emulator"]["lateness_p99_ms"] for report in shard_reports]
    summary = {
        "failed": failed,
        "machines_with_report": len(shard_reports),
        "worst_emulator_lateness_p99_ms": max(lateness, default=None),
        "whole_sessions": summarize_reports(shard_reports),
        "large_sessions": summarize_reports(large_reports),
    }
    print(json.dumps(summary | servers, indent=1))
    sys.exit(1 if failed or not shard_reports else 0)
