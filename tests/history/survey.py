"""What the recording processes share: the eras seen so far, and the primary of each.

An era runs from one version jump to the next. Nobody writes to a new era until its fork is recorded.
"""

import bisect
import multiprocessing
import time
from multiprocessing.synchronize import Event as Flag

from .record import Era, Record
from .resp import Connection, Refusal

# A jump goes to the time in microseconds, which gains on any commit rate by this much in a second.
_LEAST_JUMP = 500_000
_MOST_ERAS = 1024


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
        self._counts = multiprocessing.RawArray("q", writers)

    def era_starts(self) -> list[int]:
        return list(self._starts[: self._era_count.value])

    def era_of(self, version: int) -> int | None:
        """The start of the version's era, or None if that era is new."""
        if version > self.newest_version() + _LEAST_JUMP:
            return None
        starts = self.era_starts()
        return starts[bisect.bisect_right(starts, version) - 1]

    def primary_of(self, era_start: int) -> str | None:
        index: int = self._primaries[self.era_starts().index(era_start)]
        return self._nodes[index] if index >= 0 else None

    def newest_version(self) -> int:
        return int(max(*self._acknowledged[:], self.era_starts()[-1]))

    def commit_count(self) -> int:
        return sum(self._counts[:])

    def set_resting(self, resting: bool) -> None:
        self._resting.value = resting

    def rest(self, stop: Flag) -> None:
        """Holds a client back during a quiet point. It keeps its connections."""
        while self._resting.value and not stop.is_set():
            time.sleep(0.05)

    def note_acknowledged(self, writer: int, version: int) -> None:
        self._acknowledged[writer] = max(version, self._acknowledged[writer])
        self._counts[writer] += 1

    def note_primary(self, node: str, link: Connection) -> None:
        reply = link.call("VERSION")
        if isinstance(reply, Refusal):
            return
        with self._lock:
            era = self.era_of(reply[0])
            if era is None:
                era = reply[0]
                fork = self._find_fork(link, era)
                self._record.append("run", Era(time.monotonic(), node, era, fork))
                self._starts[self._era_count.value] = era
                self._era_count.value += 1
            self._primaries[self.era_starts().index(era)] = self._nodes.index(node)

    def _find_fork(self, link: Connection, jump: int) -> int:
        """The last version that the jump did not abandon. Every later read tests this claim."""

        def abandoned(version: int) -> bool:
            reply = link.call("WAITVERSION", version, 1000)
            if isinstance(reply, Refusal) and reply.code != "ABANDONED":
                raise ConnectionError(f"survey refused: {reply}")
            return isinstance(reply, Refusal)

        starts = self.era_starts()
        for start, end in reversed(list(zip(starts, [*starts[1:], jump]))):
            if start == 0 or not abandoned(start):
                later = range(start + 1, end)
                return start + bisect.bisect_left(later, True, key=abandoned)
        return 0
