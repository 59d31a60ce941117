"""Tells whether a hypervisor stalls this machine, in which case no real deadline can be met."""

import subprocess
import sys
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

STATISTICS_PATH = Path("/proc/stat")
STEAL_FIELD_INDEX = 8
SAMPLE_INTERVAL_S = 0.05
TICK_MS = 10
#: The promise check excludes the frames around such a stall.
MIN_STALL_TICK_COUNT = 10
WINDOW_S = 10
#: In one window, on all cores together. journal/stalled-machines.md has the measurements.
MAX_STALL_COUNT = 2
#: An idle core loses no time, so a probe keeps as many cores busy as the tests would.
PROBE_CORE_SHARE = 1 / 3


def read_stolen_ticks() -> list[int]:
    """Returns the time that each core has waited for the hypervisor. Only Linux reports it."""
    lines = STATISTICS_PATH.read_text().splitlines() if STATISTICS_PATH.exists() else []
    return [int(line.split()[STEAL_FIELD_INDEX]) for line in lines[1:] if line.startswith("cpu")]


@dataclass
class StolenTime:
    """What the hypervisor has withheld from the cores of one job."""

    total_ms: int = 0
    #: The most from one core between two samples.
    longest_ms: int = 0

    def add_sample(self, stolen_ticks: dict[int, int], cores: list[int]) -> None:
        times_ms = [TICK_MS * stolen_ticks.get(core, 0) for core in cores]
        self.total_ms += sum(times_ms)
        self.longest_ms = max([self.longest_ms, *times_ms])


class StallMonitor:
    def __init__(self, cores: list[int]) -> None:
        self.cores = cores
        self.stall_times_s: deque[float] = deque()
        self.sampled_at_s = time.monotonic()
        self.stolen_ticks = read_stolen_ticks()

    def reset_window(self) -> None:
        self.stall_times_s.clear()
        self.stolen_ticks = read_stolen_ticks()

    def sample_cores(self) -> dict[int, int]:
        """Returns, by core, the ticks that were stolen since the previous call."""
        now_s = time.monotonic()
        if now_s - self.sampled_at_s < SAMPLE_INTERVAL_S:
            return {}
        stolen_ticks = read_stolen_ticks()
        pairs = enumerate(zip(self.stolen_ticks, stolen_ticks))
        new_ticks = {core: after - before for core, (before, after) in pairs if core in self.cores}
        self.stall_times_s += [now_s for count in new_ticks.values() if count >= MIN_STALL_TICK_COUNT]
        self.sampled_at_s, self.stolen_ticks = now_s, stolen_ticks
        while self.stall_times_s and self.stall_times_s[0] < now_s - WINDOW_S:
            self.stall_times_s.popleft()
        return new_ticks

    @property
    def is_stalling(self) -> bool:
        return len(self.stall_times_s) > MAX_STALL_COUNT

    def run_probe(self, duration_s: float) -> None:
        """Keeps cores busy for `duration_s`, or until the machine is found to stall."""
        self.reset_window()
        ends_at_s = time.monotonic() + duration_s
        program = f"import time\nwhile time.monotonic() < {ends_at_s}: pass"
        process_count = max(1, round(len(self.cores) * PROBE_CORE_SHARE))
        processes = [subprocess.Popen([sys.executable, "-c", program]) for _ in range(process_count)]
        while time.monotonic() < ends_at_s and not self.is_stalling:
            time.sleep(SAMPLE_INTERVAL_S)
            self.sample_cores()
        for process in processes:
            process.kill()
            process.wait()
