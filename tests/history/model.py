"""The exact state of one writer's keys at every version, on every branch of history.

Each key has one list of changes, ordered by version. A jump is entered as a change back to the key's
value at the fork. Eras never overlap in version numbers, so one binary search serves all branches.
"""

import bisect
from array import array
from collections import defaultdict

from .keyspace import ABSENT, Keyspace
from .lineage import Lineage
from .record import Operation


class Model:
    def __init__(self, keyspace: Keyspace, lineage: Lineage) -> None:
        self._keyspace, self._lineage = keyspace, lineage
        self._changes: dict[int, tuple["array[int]", "array[int]"]] = {}
        self._lane_eras: dict[int, int] = defaultdict(int)

    def value(self, key: int, version: int) -> int:
        changes = self._changes.get(key)
        if changes is None:
            return ABSENT
        index = bisect.bisect_right(changes[0], version)
        return changes[1][index - 1] if index else ABSENT

    def effect(self, operations: list[Operation], version: int) -> dict[int, int] | None:
        """What a commit writes when applied on that version, or None if a condition fails."""
        writes: dict[int, int] = {}
        for verb, key, argument in operations:
            if verb in ("PUT", "DEL"):
                writes[key] = argument
            elif verb == "DELRANGE":
                writes.update(dict.fromkeys(range(key, argument), ABSENT))
            elif writes.get(key, self.value(key, version)) != argument:
                return None
        return writes

    def write(self, writes: dict[int, int], version: int) -> None:
        for key, value in writes.items():
            changes = self._changes.get(key)
            if changes is None:
                changes = self._changes[key] = (array("q"), array("q"))
            changes[0].append(version)
            changes[1].append(value)

    def enter_era(self, head: int, era: int) -> None:
        """Takes a lane through the jumps up to that era. Its earlier commits must all be written."""
        if self._lane_eras[head] >= era:
            return
        for start in self._lineage.starts:
            if self._lane_eras[head] < start <= era:
                fork = self._lineage.forks[start]
                lane = self._keyspace.lane_of(head)
                self.write({k: self.value(k, fork) for k in lane if k in self._changes}, start)
        self._lane_eras[head] = era
