"""Prints the progress, and at the end the failures and the counts."""

import re
from collections import Counter

from scheduler import Result

#: A job that passes faster gets no line.
MIN_PRINTED_WALL_S = 5
MAX_PRINTED_LOG_COUNT = 20
MAX_PRINTED_LINE_COUNT = 60
MAX_PRINTED_LINE_LENGTH = 400
#: CI keeps only the end of the output, in which the messages of all failures share this length.
MAX_TOTAL_MESSAGE_LENGTH = 1200
MIN_MESSAGE_LENGTH = 150


def count_tests(log: str) -> Counter[str]:
    """Reads the closing lines of Rust's or Node's test harness."""
    counts: Counter[str] = Counter()
    pattern = r"(?m)^test result: \w+\. (\d+) passed; (\d+) failed; (\d+) ignored"
    # An earlier line is that of a test that restarted itself in a namespace.
    for match in re.findall(pattern, log)[None if "Doc-tests" in log else -1 :]:
        counts.update(dict(zip(["passed", "failed", "skipped"], map(int, match))))
    outcomes = {"pass": "passed", "fail": "failed", "cancelled": "failed"}
    for name, count in re.findall(r"(?m)^ℹ (pass|fail|cancelled|skipped|todo) (\d+)$", log):
        counts[outcomes.get(name, "skipped")] += int(count)
    return counts


def extract_message(log: str) -> str:
    """Returns the failed assertions of a Node or Rust test, or else its last lines, as one line."""
    node_pattern = r"(?ms)^✖ (.+?) \([\d.]+ms\)\n(.*?)(?=^ +at |^test at |\Z)"
    failures = re.findall(node_pattern, log.partition("✖ failing tests:")[2])
    messages = [f"{name}: {message}" for name, message in failures]
    rust_pattern = r"(?ms)panicked at (.*?)(?=^stack backtrace:|^note: |^$|\Z)"
    messages = messages or re.findall(rust_pattern, log) or log.splitlines()[-3:]
    return " ".join(" | ".join(messages).replace("AssertionError [ERR_ASSERTION]:", "").split())


def describe_failure(result: Result, max_message_length: int) -> str:
    message = extract_message(result.log_path.read_text(errors="replace"))
    return (
        f"{result.failure} wall_s={result.wall_s:.0f} cpu_s={result.cpu_s:.0f} "
        f"stolen_ms={result.stolen_time.total_ms} longest_stolen_ms={result.stolen_time.longest_ms}"
        f"\n  {message[:max_message_length]}"
    )


class Report:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.failures: list[Result] = []
        self.cpu_s = 0.0

    def add_result(self, result: Result) -> None:
        counts = count_tests(result.log_path.read_text(errors="replace"))
        if result.failure:
            counts["failed"] = max(counts["failed"], 1)
            self.failures.append(result)
        elif not counts:
            counts["passed"] = 1
        self.counts += counts
        self.cpu_s += result.cpu_s
        if result.failure or result.wall_s >= MIN_PRINTED_WALL_S:
            outcome = "FAIL" if result.failure else "pass"
            times = f"{result.wall_s:6.1f} s {result.cpu_s:6.1f} CPU-s"
            print(f"{outcome} {times}  {result.job.name}", flush=True)
        if result.failure:
            print(f"  {describe_failure(result, MAX_PRINTED_LINE_LENGTH)}", flush=True)

    def print_summary(self) -> None:
        for result in self.failures[:MAX_PRINTED_LOG_COUNT]:
            print(f"\n==== {result.job.name} log={result.log_path}")
            lines = result.log_path.read_text(errors="replace").splitlines()
            lines = [line for line in lines if not re.match(r" +(\d+: |at /rustc/)", line)]
            for line in lines[-MAX_PRINTED_LINE_COUNT:]:
                print(line[:MAX_PRINTED_LINE_LENGTH])
        print()
        for result in self.failures:
            length = max(MAX_TOTAL_MESSAGE_LENGTH // len(self.failures), MIN_MESSAGE_LENGTH)
            print(f"FAILED {result.job.name}: {describe_failure(result, length)}")
        print(", ".join(f"{self.counts[name]} {name}" for name in ["passed", "failed", "skipped"]))
