"""Replays one writer's commits, then holds every read of its keys to the version reported."""

import math
from array import array
from collections import defaultdict
from dataclasses import dataclass, field

from .keyspace import ABSENT
from .lineage import Lineage
from .model import Model
from .record import (
    Commit,
    Finding,
    Race,
    Read,
    Record,
    Refused,
    Resend,
    Span,
    node_stream,
    passed_over,
    writer_stream,
)
from .report import Report

# The faults that can explain each refusal of a sound commit, and for how long.
_CAUSES = {
    "NOSPACE": (("full-disk",), 120.0),
    "ERR": (("failed-disk", "deleted-files"), 120.0),
    "CORRUPT": (("damage",), math.inf),
    "UNKNOWN": (("damage", "damage-files"), math.inf),
    "FENCED": (("promote",), math.inf),
    "READONLY": (("promote",), math.inf),
}


@dataclass
class Acknowledgements:
    """One writer's acknowledged commits, in order of arrival."""

    times: "array[float]" = field(default_factory=lambda: array("d"))
    versions: "array[int]" = field(default_factory=lambda: array("q"))


@dataclass
class Doubt:
    """A commit whose outcome on one era was never learned. It has one version there, or none."""

    commit: Commit
    era: int
    after: int
    before: float
    last_without: int = 0
    first_with: float = math.inf


def covered_keys(read: Read, span: Span) -> range:
    """The keys whose presence or absence a scan has stated."""
    if not span.more or not read.keys:
        return range(span.start, span.end)
    last = min(max(read.keys[-1], span.start), span.end - 1)
    return range(last, span.end) if span.reverse else range(span.start, last + 1)


class StateCheck:
    def __init__(self, record: Record, writer: int) -> None:
        self._record, self._writer = record, writer
        self._keyspace = record.setup().keyspace
        self._keys = self._keyspace.keys_of(writer)
        self._lineage = Lineage(record.eras())
        self._model = Model(self._keyspace, self._lineage)
        self._lane_versions: dict[int, int] = defaultdict(int)
        self._doubts: dict[int, list[Doubt]] = defaultdict(list)
        self._faults = record.faults()
        self._has_group = record.setup().members > 1
        self._forwards = record.setup().forwarder_of(writer) is not None
        self._own_reads: list[Read] = []
        self._report = Report()
        self._acknowledged = Acknowledgements()

    def run(self) -> tuple[Report, Acknowledgements]:
        self._replay_writer()
        for head in self._keys[:: self._keyspace.keys_per_lane]:
            self._model.enter_era(head, self._lineage.starts[-1])
        for stream in [*map(node_stream, self._record.setup().nodes), "exports", "ship"]:
            for event in self._record.events(stream):
                if isinstance(event, Read):
                    self._check_read(stream, event)
        for read in self._own_reads:
            self._report.checked[f"reads: {read.request}"] += 1
            if read.version < (read.asked_version or 0):
                self._report.fail(read.answered, "order", f"a read overtook the commits before it: {read}")
            self._check_read("the primary", read)
        for doubt in (doubt for lane in self._doubts.values() for doubt in lane):
            self._report.checked["commits of unknown outcome"] += 1
            if doubt.first_with <= doubt.last_without:
                self._report.fail(doubt.commit.sent, "P2", f"a commit came and went: {doubt}")
        return self._report, self._acknowledged

    def _replay_writer(self) -> None:
        for event in self._record.events(writer_stream(self._writer)):
            if isinstance(event, Commit):
                self._replay(event)
            elif isinstance(event, Resend):
                self._check_resend(event)
            elif isinstance(event, Race):
                self._report.fail(event.time, "conditions", f"both rivals won: {event}")
            elif isinstance(event, Refused):
                self._check_refusal(event)
            elif isinstance(event, Read):
                self._own_reads.append(event)
            elif isinstance(event, Finding):
                self._report.fail(*event)

    def _check_resend(self, resend: Resend) -> None:
        kind = "reused" if resend.altered else "repeated"
        self._report.checked[f"{kind} IDs{' after a jump' if resend.after_jump else ''}"] += 1
        if resend.reply == "UNKNOWN":
            damaged = any(f.kind in _CAUSES["UNKNOWN"][0] and f.time < resend.time for f in self._faults)
            right = resend.after_jump or damaged
        elif isinstance(resend.reply, int) or resend.reply in ("CONFLICT", "IDREUSED"):
            right = resend.reply == ("IDREUSED" if resend.altered else resend.first_version)
        else:
            return
        if not right:
            self._report.fail(resend.time, "once", f"a {kind} ID got a wrong answer: {resend}")

    def _check_refusal(self, refused: Refused) -> None:
        self._report.checked[f"refusals of commits: {refused.code}"] += 1
        if self._forwards and refused.code in ("OFFLINE", "TIMEOUT", "LOADING"):
            return  # The run expects its commits to go on after each fault.
        if self._has_group and refused.code in ("READONLY", "LOADING", "TIMEOUT"):
            return  # The primary is changing. What became of the commit shows when it is resent.
        if refused.code == "FENCED" and passed_over(self._faults, refused.time):
            return
        kinds, within_s = _CAUSES.get(refused.code, ((), 0.0))
        if not any(f.kind in kinds and 0 < refused.time - f.time < within_s for f in self._faults):
            self._report.fail(refused.time, "protocol", f"a sound commit was refused: {refused}")

    def _replay(self, commit: Commit) -> None:
        self._report.checked[f"commits: {commit.outcome}"] += 1
        if self._forwards:
            self._report.checked["forwarded commits"] += 1
        settled_on = None if commit.outcome == "unknown" else commit.eras[-1]
        era = self._lineage.era_of(commit.version) if commit.outcome == "ok" else settled_on
        previous = self._lane_versions[commit.head]
        for doubted in commit.eras:
            if doubted not in (era, settled_on):
                before = math.inf if settled_on is None else settled_on
                self._doubts[commit.head].append(Doubt(commit, doubted, previous, before))
        if era is None or commit.outcome == "no space":
            return
        self._model.enter_era(commit.head, era)
        writes = self._model.effect(commit.operations, max(previous, era))
        if (writes is None) != (commit.outcome == "conflict"):
            self._report.fail(commit.answered, "conditions", f"wrong outcome: {commit}")
        if commit.outcome == "inherited":
            self._model.write(writes or {}, era)
        elif commit.outcome == "found":
            self._replay_found(commit, era, previous, writes or {})
        elif commit.outcome == "ok":
            if commit.version <= previous:
                self._report.fail(commit.answered, "P1", f"not after version {previous}: {commit}")
            self._model.write(writes or {}, commit.version)
            self._lane_versions[commit.head] = commit.version
            self._acknowledged.times.append(commit.answered)
            self._acknowledged.versions.append(commit.version)

    def _replay_found(self, commit: Commit, era: int, previous: int, writes: dict[int, int]) -> None:
        """It has one version, which is at most that of the read that found it."""
        damage = _CAUSES["UNKNOWN"][0]
        if not any(f.kind in damage and f.time < commit.answered for f in self._faults):
            self._report.fail(commit.answered, "once", f"an ID was lost without cause: {commit}")
        self._doubts[commit.head].append(Doubt(commit, era, previous, commit.version))
        self._model.write(writes, commit.version)
        self._lane_versions[commit.head] = commit.version

    def _check_read(self, node: str, read: Read) -> None:
        stated = list(zip(read.keys, read.digests))
        if read.span:
            span, found = Span(*read.span), dict(stated)
            covered = covered_keys(read, span)
            ours = range(max(covered.start, self._keys.start), min(covered.stop, self._keys.stop))
            stated = [(key, found.get(key, ABSENT)) for key in ours]
            self._check_more(node, read, span, covered)
        lanes: dict[int, list[tuple[int, int]]] = defaultdict(list)
        for key, value in stated:
            if key in self._keys:
                lanes[key - key % self._keyspace.keys_per_lane].append((key, value))
        for head, values in lanes.items():
            self._report.checked["values compared"] += len(values)
            self._check_lane(node, read, head, values)

    def _check_more(self, node: str, read: Read, span: Span, covered: range) -> None:
        rest = range(span.start, covered.start) if span.reverse else range(covered.stop, span.end)
        if not span.more or span.start not in self._keys or span.end - 1 not in self._keys:
            return
        for key in rest:
            doubts = self._doubts.get(self._keyspace.lane_of(key)[0], ())
            if self._model.value(key, read.version) or any(d.after < read.version < d.before for d in doubts):
                return
        self._report.fail(read.answered, "protocol", f"{node} said more, with no more: {read}")

    def _check_lane(self, node: str, read: Read, head: int, values: list[tuple[int, int]]) -> None:
        model, version = self._model, read.version
        wrong = [(key, value) for key, value in values if model.value(key, version) != value]
        excused = False
        for doubt in self._doubts.get(head, ()):
            position = self._lineage.last_in_era(doubt.era, version)
            if position is None or position <= doubt.after or version >= doubt.before:
                continue
            writes = model.effect(doubt.commit.operations, version) or {}
            fits = all(writes.get(key, model.value(key, version)) == seen for key, seen in values)
            excused |= fits
            if wrong and fits and position == version:
                doubt.first_with = min(doubt.first_with, position)
            elif not wrong and not fits:
                doubt.last_without = max(doubt.last_without, position)
        if wrong and not excused:
            key, value = wrong[0]
            self._report.fail(
                read.answered,
                "P2",
                f"{node} {read.request} at version {version}: key {key} is {value:#x}, "
                f"not {model.value(key, version):#x} ({len(wrong)} wrong in its lane)",
            )
