"""Finds the tests and lints, and decides how each is scheduled."""

import json
import re
import subprocess
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LINT_SCRIPT = str(ROOT / "scripts/lint")


@dataclass(frozen=True)
class Rule:
    pattern: str
    #: The cores that a job with real deadlines has to itself. 0 if no result depends on its speed.
    core_count: int = 0
    #: Whether `--quick` includes the job.
    is_quick: bool = False
    timeout_s: int = 15 * 60
    #: Whether the job records until it has seen enough without stalls. Such jobs run last, with no
    #: other beside them, and the rest of `--stall-timeout` is added to their timeout.
    is_stall_limited: bool = False


# The first rule whose pattern matches the start of a job's name applies. Jobs start in the order
# of their rules, so long ones come first. journal/ci-schedule.md has the measurements.
RULES = [
    # The timeouts are for 2 cores, which the lints share with the build.
    Rule(r"lint ", timeout_s=80 * 60),
    Rule(r"web/known-issues/|population$|doctests$", timeout_s=40 * 60),
    Rule(r"trackmesh-lab( (campaign|population|scenario|simulator)::|/)", timeout_s=40 * 60),
    Rule(r"trackmesh-director consensus::simulation::"),
    Rule(r"trackmesh-transport tests::(downlink|estimator)::"),
    # These compare two durations.
    Rule(r".*::(the_duration_of_a_change|resolving_a_spelling)", core_count=1, is_quick=True),
    Rule(r"trackmesh-(checker|director-core|host-core|media|planner)[ /]", is_quick=True),
    Rule(r"trackmesh-(protocol|test-support|transport)[ /]", is_quick=True),
    # These start recordings for 12 minutes; see web/tests/support/recordings.js.
    Rule(
        r"web/(promises/promises|partitions/partitions)\.",
        core_count=8,
        timeout_s=20 * 60,
        is_stall_limited=True,
    ),
    Rule(r"web/encoders/", core_count=3),
    Rule(r"web/", core_count=4),
    # This test runs one host for each core, up to 12.
    Rule(r"trackmesh/lab engine::promises_hold", core_count=12),
    Rule(r"trackmesh/(lab|nat) ", core_count=4),
    Rule(r"trackmesh/", core_count=2),
    Rule(r"", core_count=2, is_quick=True),
]


@dataclass
class Job:
    name: str
    argv: list[str]
    directory: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)

    @cached_property
    def rule(self) -> Rule:
        return next(rule for rule in RULES if re.match(rule.pattern, self.name))


def create_lint_job(name: str) -> Job:
    # The tests wait for the build, so the lints take the time that the build leaves.
    return Job(f"lint {name}", ["nice", "-n", "5", LINT_SCRIPT, name])


def list_lint_jobs() -> list[Job]:
    names = subprocess.check_output([LINT_SCRIPT, "--list"], text=True).split()
    return [create_lint_job(name) for name in names]


def build_test_jobs() -> list[Job]:
    """Builds the workspace. Raises `CalledProcessError` if that fails."""
    argv = ["cargo", "test", "--no-run", "--message-format=json-render-diagnostics"]
    messages = map(json.loads, subprocess.check_output(argv, cwd=ROOT, text=True).splitlines())
    artifacts = [message for message in messages if message.get("executable")]
    binary = next(
        artifact["executable"]
        for artifact in artifacts
        if artifact["target"]["name"] == "trackmesh" and not artifact["profile"]["test"]
    )
    jobs = [
        Job("population", [binary, "lab", "population", "--subset"]),
        Job("doctests", ["cargo", "test", "--doc"]),
    ]
    for artifact in artifacts:
        if artifact["profile"]["test"]:
            jobs += list_rust_jobs(artifact)
    directory = ROOT / "web/tests"
    for path in sorted(directory.rglob("*.test.js")):
        argv = ["node", "--test", "--test-reporter=spec", str(path)]
        name = f"web/{path.relative_to(directory)}"
        jobs.append(Job(name, argv, directory.parent, {"TRACKMESH_BINARY": binary}))
    return jobs


def list_rust_jobs(artifact: dict) -> list[Job]:
    """Returns a job `PACKAGE TEST` or `PACKAGE/TARGET TEST` for each test of an executable."""
    executable, directory = artifact["executable"], Path(artifact["manifest_path"]).parent
    prefix = re.findall(r"#(.+)@", artifact["package_id"])[0]
    if "test" in artifact["target"]["kind"]:
        prefix += "/" + artifact["target"]["name"]
    listing = subprocess.check_output([executable, "--list", "--format=terse"], text=True)
    environment = {"CARGO_MANIFEST_DIR": str(directory)}
    return [
        Job(f"{prefix} {name}", [executable, "--exact", name, "--nocapture"], directory, environment)
        for name in re.findall(r"(?m)^(.+): test$", listing)
    ]
