"""Checks the acknowledgements of all writers together: unique versions, no loss, no stall."""

import bisect
import heapq
import math
from array import array
from collections import defaultdict

from .check_state import Acknowledgements
from .lineage import Lineage
from .record import Era, Record
from .report import Report

# After one of these, a primary may skip the versions that the end of its log can have held.
TEARS_A_LOG = {"power-loss", "damage-files"}


class Frontier:
    """The highest version acknowledged on each era, over time."""

    def __init__(self, writers: list[Acknowledgements], lineage: Lineage) -> None:
        self._times: dict[int, "array[float]"] = defaultdict(lambda: array("d"))
        self._versions: dict[int, "array[int]"] = defaultdict(lambda: array("q"))
        for time, version in heapq.merge(*(zip(w.times, w.versions) for w in writers)):
            era = lineage.era_of(version)
            versions = self._versions[era]
            if not versions or version > versions[-1]:
                versions.append(version)
                self._times[era].append(time)

    def at(self, era: int, time: float) -> int:
        index = bisect.bisect_left(self._times[era], time)
        return self._versions[era][index - 1] if index else era

    def has(self, version: int) -> bool:
        return any(version in versions for versions in self._versions.values())

    def outdated_at(self, era: int, version: int) -> float:
        """When a later version of that era was first acknowledged."""
        index = bisect.bisect_right(self._versions[era], version)
        return self._times[era][index] if index < len(self._times[era]) else math.inf


def check_unique(writers: list[Acknowledgements], report: Report) -> None:
    previous = None
    for version in heapq.merge(*(sorted(writer.versions) for writer in writers)):
        if version == previous:
            report.fail(0, "P1", f"two commits were acknowledged with version {version}")
        previous = version


def check_jumps(record: Record, report: Report) -> None:
    """A jump needs a restore or a promotion."""
    previous = Era(0, "", 0, 0)
    for era in record.eras():
        report.checked["version jumps"] += 1
        causes = {f.kind for f in record.faults() if previous.time < f.time < era.time and f.node == era.node}
        if not causes & {"promote", "restore"}:
            report.fail(era.time, "P1", f"a jump that nobody asked for: {era}")
        previous = era


def check_no_stall(record: Record, writers: list[Acknowledgements], report: Report) -> None:
    """Only time marked by the fault "outage", during which the primary may not commit, is excused."""
    outages: list[tuple[float, float]] = []
    begun: dict[str, float] = {}
    for fault in record.faults():
        if fault.kind == "outage":
            begun.setdefault(fault.node, fault.time)
        elif fault.kind == "healed" and fault.node in begun:
            outages.append((begun.pop(fault.node), fault.time))
    limit_s = record.setup().stall_limit_s
    previous, longest = None, 0.0
    for time in heapq.merge(*(writer.times for writer in writers)):
        if previous is not None and time - previous > longest:
            excused = sum(max(0.0, min(time, end) - max(previous, start)) for start, end in outages)
            stall = time - previous - excused
            longest = min(limit_s, max(longest, stall))
            if stall > limit_s:
                report.fail(time, "P7", f"no commit was acknowledged for {stall:.1f} s")
        previous = time
    report.checked["ms of the longest wait for any acknowledgement"] = int(longest * 1000)
