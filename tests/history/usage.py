"""Samples each node's memory, disk, descriptors and lag into a CSV file, for long runs."""

import csv
import threading
import time
from contextlib import suppress
from pathlib import Path

from .fleet import Fleet, Node

_EVERY_S = 5.0


def _sample(node: Node, pid: int) -> list[object]:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    disk_bytes = sum(path.stat().st_blocks * 512 for path in node.data.rglob("*"))
    descriptors = len(list(Path(f"/proc/{pid}/fd").iterdir()))
    info = node.info()
    memory_mb = int(status["VmRSS"].split()[0]) >> 10
    return [node.name, pid, info["role"], memory_mb, disk_bytes >> 20, descriptors, info["lag_ms"]]


def sample_usage(fleet: Fleet, path: Path, stop: threading.Event) -> None:
    began = time.monotonic()
    with path.open("w", buffering=1, newline="") as file:
        table = csv.writer(file)
        table.writerow(["seconds", "node", "pid", "role", "memory_mb", "disk_mb", "descriptors", "lag_ms"])
        while not stop.wait(_EVERY_S):
            for node in fleet.nodes:
                with suppress(OSError, KeyError):  # It is down.
                    if process := node.process:
                        table.writerow([int(time.monotonic() - began), *_sample(node, process.pid)])
