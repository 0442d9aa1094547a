"""Samples each node's memory, disk, descriptors and lag into a CSV file, and sums up a long run."""

import csv
import statistics
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from .fleet import Fleet, Node

_EVERY_S = 2.0
_STORE_FIGURES = ["cached", "unsaved", "held_memory", "commit_id", "file", "log"]
_FIGURES = ["memory_mb", "disk_mb", "lag_ms", "descriptors", "threads"]
_FIGURES += [f"{figure}_mb" for figure in _STORE_FIGURES]
COLUMNS = ["seconds", "node", "pid", *_FIGURES]


def _sample(node: Node, pid: int) -> list[int]:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    disk_bytes = sum(path.stat().st_blocks * 512 for path in node.data.rglob("*"))
    descriptors = len(list(Path(f"/proc/{pid}/fd").iterdir()))
    info = node.info()
    memory_mb = int(status["VmRSS"].split()[0]) >> 10
    store = [int(info[f"store_{figure}_bytes"]) >> 20 for figure in _STORE_FIGURES]
    return [memory_mb, disk_bytes >> 20, int(info["lag_ms"]), descriptors, int(status["Threads"]), *store]


def sample_usage(fleet: Fleet, path: Path, stop: threading.Event) -> None:
    began = time.monotonic()
    with path.open("w", buffering=1, newline="") as file:
        table = csv.writer(file)
        table.writerow(COLUMNS)
        while not stop.wait(_EVERY_S):
            for node in fleet.nodes:
                with suppress(OSError, KeyError):  # It is down.
                    if process := node.process:
                        sample = _sample(node, process.pid)
                        table.writerow([int(time.monotonic() - began), node.name, process.pid, *sample])


def _trends(samples: list[tuple[int, int]]) -> str:
    """The least-squares slope in each quarter of the run, and in its second half."""
    count = len(samples)
    parts = [samples[count * n // 4 : count * (n + 1) // 4] for n in range(4)] + [samples[count // 2 :]]
    fits = [statistics.linear_regression(*zip(*part)) for part in parts if len(part) > 1]
    return "".join(f"{fit.slope * 3600:>+8.1f}" for fit in fits)


def summarise_usage(path: Path, period_s: int) -> str:
    """A line for each figure and node: its median in each period, its peak, and its trends."""
    with path.open(newline="") as file:
        rows = list(csv.DictReader(file))
    lines = []
    for figure in _FIGURES:
        for node in sorted({row["node"] for row in rows}):
            periods: dict[int, list[int]] = defaultdict(list)
            samples = [(int(row["seconds"]), int(row[figure])) for row in rows if row["node"] == node]
            for seconds, value in samples:
                periods[seconds // period_s].append(value)
            medians = "".join(f"{statistics.median_low(values):>7}" for values in periods.values())
            peak = max(value for _, value in samples)
            lines.append(f"{figure:<15}{node:<4}{medians}   peak {peak:<6} an hour:{_trends(samples)}")
    return "\n".join(lines)
