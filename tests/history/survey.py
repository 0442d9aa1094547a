"""What the recording processes share: the eras seen so far, and the primary of each.

An era runs from one version jump to the next. Nobody writes to a new era until its fork is recorded.
"""

import bisect
import json
import multiprocessing
import time
from multiprocessing.synchronize import Event as Flag

from .record import Era, Record
from .resp import Connection, Refusal

_MOST_ERAS = 1024


def jumps_of(link: Connection) -> dict[int, int]:
    """The fork of each jump, by the node's own account. Every later read tests that."""
    return {jump["to"]: jump["from"] for jump in json.loads(link.call("STATUS"))["jumps"]}


def find_fork(jumps: dict[int, int], known_eras: list[int]) -> int:
    """Where the last jump leaves the known eras. A command that is run twice can jump twice."""
    fork = jumps[max(jumps)]
    while fork in jumps and fork not in known_eras:
        fork = jumps[fork]
    return fork


class Survey:
    def __init__(self, record: Record, nodes: list[str], writers: int) -> None:
        self._record = record
        self._nodes = nodes
        self._lock = multiprocessing.Lock()
        self._era_count = multiprocessing.RawValue("q", 1)
        self._starts = multiprocessing.RawArray("q", _MOST_ERAS)
        self._primaries = multiprocessing.RawArray("q", [-1] * _MOST_ERAS)
        self._acknowledged = multiprocessing.RawArray("q", writers)
        self._resting = multiprocessing.RawValue("b", 0)
        self._deaf = multiprocessing.RawValue("b", 0)
        self._counts = multiprocessing.RawArray("q", writers)

    def era_starts(self) -> list[int]:
        return list(self._starts[: self._era_count.value])

    def era_of(self, version: int) -> int:
        starts = self.era_starts()
        return starts[bisect.bisect_right(starts, version) - 1]

    def primary_of(self, era_start: int) -> str | None:
        index: int = self._primaries[self.era_starts().index(era_start)]
        return self._nodes[index] if index >= 0 else None

    def newest_version(self) -> int:
        return int(max(*self._acknowledged[:], self.era_starts()[-1]))

    def commit_count(self) -> int:
        return sum(self._counts[:])

    def commit_count_of(self, writer: int) -> int:
        return int(self._counts[writer])

    def set_resting(self, resting: bool) -> None:
        self._resting.value = resting

    def rest(self, stop: Flag) -> None:
        """Holds a client back during a quiet point. It keeps its connections."""
        while self._resting.value and not stop.is_set():
            time.sleep(0.05)

    def set_deaf(self, deaf: bool) -> None:
        self._deaf.value = deaf

    def wait_while_deaf(self, stop: Flag) -> bool:
        """Returns whether a writer has waited, and must drop the replies that it is owed."""
        deaf = bool(self._deaf.value)
        while deaf and self._deaf.value and not stop.is_set():
            time.sleep(0.05)
        return deaf

    def note_acknowledged(self, writer: int, version: int) -> None:
        self._acknowledged[writer] = max(version, self._acknowledged[writer])
        self._counts[writer] += 1

    def note_primary(self, node: str, link: Connection) -> None:
        if isinstance(link.call("VERSION"), Refusal):
            return
        jumps = jumps_of(link)
        era = max(jumps, default=0)
        with self._lock:
            if era not in self.era_starts():
                fork = find_fork(jumps, self.era_starts())
                self._record.append("run", Era(time.monotonic(), node, era, fork))
                self._starts[self._era_count.value] = era
                self._era_count.value += 1
            self._primaries[self.era_starts().index(era)] = self._nodes.index(node)
