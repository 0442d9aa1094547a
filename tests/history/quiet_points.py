"""Stops the clients now and then, waits until every node is at rest, and records its live memory."""

import csv
import time

from .fleet import Node
from .stage import Stage

FILE = "memory.csv"
# glibc counts the free blocks in each thread's cache as live.
EXACT_HEAP = {"GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}
# Each has a bound of its own, and the test of resident size covers them.
_STORE_FIGURES = [
    "cached_bytes",
    "cache_spare_bytes",
    "unsaved_bytes",
    "held_memory_bytes",
    "commit_id_bytes",
]
_HEAP_FIGURES = ["heap_live_bytes", "heap_free_bytes", "pool_live_bytes"]
COLUMNS = ["seconds", "commits", "faults", "node", "pid", "live_bytes", *_HEAP_FIGURES, *_STORE_FIGURES]
_LINGER_S = 22  # A source keeps its steps for 20 s and a pace, and a body and idle threads for less.


def _sample(node: Node) -> dict[str, int]:
    """What is live on the heap and in the page pool, less what the store says that it holds."""
    memory = node.memory()
    sample = {name: memory[name] for name in _HEAP_FIGURES}
    sample |= {name: memory["store"][name] for name in _STORE_FIGURES}
    held = sum(sample[name] for name in _STORE_FIGURES)
    return sample | {"live_bytes": sample["heap_live_bytes"] + sample["pool_live_bytes"] - held}


def _has_saved_all(node: Node) -> bool:
    """Also keeps a leak from hiding in those two figures."""
    info = node.info()
    return info["store_unsaved_bytes"] == info["store_held_memory_bytes"] == "0"


class QuietPoints:
    def __init__(self, stage: Stage, every_commits: int) -> None:
        self._stage, self._every = stage, every_commits
        self._began = time.monotonic()
        self.count = 0

    def measure_if_due(self, faults_done: int) -> None:
        stage = self._stage
        if not self._every or stage.survey.commit_count() < (self.count + 1) * self._every:
            return
        with stage.outage():
            stage.survey.set_resting(True)
            try:
                self._settle()
                self._write(faults_done)
            finally:
                stage.survey.set_resting(False)
        self.count += 1

    def _settle(self) -> None:
        stage = self._stage
        time.sleep(_LINGER_S)
        stage.expect_caught_up(*stage.fleet.nodes)
        for node in stage.fleet.nodes:
            stage.expect(
                "memory", f"{node.name} saves and lets go of every page", lambda: _has_saved_all(node)
            )

    def _write(self, faults_done: int) -> None:
        stage = self._stage
        work = {"seconds": int(time.monotonic() - self._began), "commits": stage.survey.commit_count()}
        with (stage.fleet.root / FILE).open("a", newline="") as file:
            table = csv.DictWriter(file, COLUMNS)
            if self.count == 0:
                table.writeheader()
            samples: dict[str, list[dict[str, int]]] = {node.name: [] for node in stage.fleet.nodes}
            for _ in range(5):
                time.sleep(0.2)
                for node in stage.fleet.nodes:
                    samples[node.name].append(_sample(node))
            for node in stage.fleet.nodes:
                assert node.process
                # The scrub and the heartbeats go on, and can only add.
                least = min(samples[node.name], key=lambda sample: sample["live_bytes"])
                table.writerow(
                    work | least | {"faults": faults_done, "node": node.name, "pid": node.process.pid}
                )
