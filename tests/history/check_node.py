"""Checks the order of one node's replies: versions, restore ids, waits, pins, refusals, snapshots."""

import math

from .check_commits import TEARS_A_LOG, Frontier
from .lineage import Lineage
from .record import Finding, Read, Record, Refused, Span, Status, node_stream, passed_over
from .report import Report

_CODES = {"READONLY", "LOADING", "TIMEOUT", "EXPIRED", "ABANDONED", "CORRUPT", "NOSPACE", "FENCED"}
_JAVASCRIPT_LIMIT = 2**53
# A primary vouches for its newest sealed version, which trails its newest commit.
_VOUCH_SLACK_S = 2.0
# Lag leaves out the least delay of the link, and the time that the primary takes to seal.
_LAG_SLACK_S = 3.0
# A snapshot may be counted a moment after its version shows.
_COUNTER_SLACK_S = 5.0


class NodeCheck:
    def __init__(self, record: Record, node: str, frontier: Frontier, report: Report) -> None:
        self._record, self._node, self._frontier, self._report = record, node, frontier, report
        self._eras = record.eras()
        self._lineage = Lineage(self._eras)
        self._all_faults = record.faults()
        self._faults = [fault for fault in self._all_faults if fault.node == node]
        self._eras_led = {era.start for era in self._eras if era.node == node}
        self._in_group = record.setup().in_group(node)
        if node == next(iter(record.setup().nodes)) or self._in_group:
            self._eras_led.add(0)
        self._logs_read = record.setup().logs_read
        self._last: Read | None = None
        self._restore_ids: set[int] = set()
        self._restored = self._snapshot_time = self._jumped = -math.inf
        self._era = 0
        self.status: Status | None = None
        self.final_read: Read | None = None

    def run(self, facts: dict[tuple[str, int], object]) -> None:
        """`facts` holds what every node must agree on: each version's root hash and commit time."""
        for event in self._record.events(node_stream(self._node)):
            if isinstance(event, Read):
                self._check_read(event)
                if event.commit_time_ms is not None:
                    self._agree(facts, event.sent, "commit time", event.version, event.commit_time_ms)
            elif isinstance(event, Refused):
                self._check_refusal(event)
            elif isinstance(event, Status):
                self._check_status(event)
                if event.sealed_version:
                    self._agree(facts, event.time, "root hash", event.sealed_version, event.root_hash)
            elif isinstance(event, Finding):
                self._report.fail(*event)

    def _fail(self, time: float, promise: str, text: str) -> None:
        self._report.fail(time, promise, f"{self._node}: {text}")

    def _suffered(self, start: float, end: float, *kinds: str) -> float | None:
        times = [f.time for f in self._faults if f.kind in kinds and start < f.time < end]
        return times[-1] if times else None

    def _agree(
        self, facts: dict[tuple[str, int], object], time: float, what: str, version: int, value: object
    ) -> None:
        if facts.setdefault((what, version), value) != value:
            self._fail(time, "P2", f"version {version} has {what} {value} and {facts[what, version]}")

    def _check_read(self, read: Read) -> None:
        self._report.checked[f"reads: {read.request}"] += 1
        self._check_shape(read)
        if read.request == "AT":
            if read.version != read.asked_version:
                self._fail(read.answered, "pins", f"AT {read.asked_version} gave {read.version}")
            return
        if read.asked_version and not self._lineage.leads_to(read.asked_version, read.version):
            self._fail(read.answered, "wait", f"WAITVERSION {read.asked_version} gave {read.version}")
        era = self._lineage.era_of(read.version)
        # An HTTP read has a new connection, on which a member may be a standby.
        as_primary = self.status and self.status.role == "primary"
        if as_primary and era in self._eras_led and not (self._in_group and read.request == "HTTP"):
            self._report.checked["reads held to the last acknowledgement"] += 1
            acknowledged = self._frontier.at(era, read.sent)
            if read.version < acknowledged:
                self._fail(read.answered, "P1", f"at {read.version}, after acknowledging {acknowledged}")
        self._check_step(read)
        self._last = read
        if read.request == "FINAL" and read.span and not Span(*read.span).more:
            self.final_read = read

    def _check_shape(self, read: Read) -> None:
        sound = len(read.keys) == len(read.digests)
        sound &= 0 <= read.version < _JAVASCRIPT_LIMIT and 0 <= read.restore_id < _JAVASCRIPT_LIMIT
        if read.span:
            span = Span(*read.span)
            sound &= read.keys == sorted(set(read.keys), reverse=span.reverse)
            sound &= span.more <= len(read.keys) <= span.limit
            if not all(span.start <= key < span.end for key in read.keys):
                self._fail(read.answered, "P2", f"a key that nobody wrote there: {read}")
        if not sound:
            self._fail(read.answered, "protocol", f"malformed reply: {read}")

    def _check_step(self, read: Read) -> None:
        last = self._last
        if last is None:
            self._restore_ids = {read.restore_id}
            return
        onward = self._lineage.leads_to(last.version, read.version)
        replaced = self._suffered(last.sent, read.answered, "replace")
        if onward and read.restore_id == last.restore_id and not replaced:
            return
        step = f"({last.version}, {last.restore_id}) to ({read.version}, {read.restore_id})"
        jumped = self._lineage.era_of(read.version) > self._lineage.era_of(last.version)
        if replaced:
            # A group's member takes the group's restore id with an empty directory.
            if read.restore_id != 0 and read.restore_id in self._restore_ids - {last.restore_id}:
                self._fail(read.answered, "P3", f"a restore id came back: {step}")
            self._restore_ids.add(read.restore_id)
            self._check_current(read, replaced)
        elif read.restore_id == last.restore_id:
            self._fail(read.answered, "P3", f"stepped back or sideways, unreported: {step}")
        else:
            self._check_restore(read, step, jumped)

    def _check_current(self, read: Read, replaced: float) -> None:
        era = max([0] + [era.start for era in self._eras if era.time < replaced - _VOUCH_SLACK_S])
        current = self._frontier.at(era, replaced - _VOUCH_SLACK_S)
        if read.version < current:
            self._fail(read.answered, "P6", f"a new machine answered at {read.version}, not {current}")

    def _check_restore(self, read: Read, step: str, jumped: bool) -> None:
        """Any jump excuses one: the node may have gone down the old branch unseen.

        So does its clone, which it cannot tell from a run of its own that it has forgotten.
        """
        self._report.checked["restores reported"] += 1
        asked = self._suffered(self._restored, read.answered, "restore", "rollback", "promote", "clone")
        if read.restore_id in self._restore_ids:
            self._fail(read.answered, "P3", f"a restore id came back: {step}")
        elif not asked and not jumped:
            self._fail(read.answered, "P3", f"a restore that nobody asked for: {step}")
        self._restore_ids.add(read.restore_id)
        self._restored = read.answered

    def _check_refusal(self, refused: Refused) -> None:
        self._report.checked[f"refusals of reads: {refused.code}"] += 1
        if refused.code not in _CODES:
            self._fail(refused.time, "protocol", f"a sound request was refused: {refused}")
        elif refused.code == "CORRUPT" and not self._suffered(
            -math.inf, refused.time, "damage", "damage-files"
        ):
            self._fail(refused.time, "damage", f"damage on a sound disk: {refused}")
        elif refused.code == "FENCED" and not self._may_be_fenced(refused.time):
            self._fail(refused.time, "P6", f"fenced with a sound disk and no successor: {refused}")
        elif refused.code == "NOSPACE" and "PIN" not in refused.request:
            self._fail(refused.time, "space", f"a small read was refused: {refused}")
        elif refused.code == "ABANDONED" and not self._may_be_gone(refused.asked_version or 0, refused.time):
            self._fail(refused.time, "wait", f"the version was never abandoned: {refused}")
        elif refused.code == "EXPIRED" and refused.request.startswith("AT-IN-TIME"):
            if not self._over_budget(refused) and not self._lineage.was_abandoned(refused.asked_version or 0):
                self._fail(refused.time, "pins", f"a pin ended early: {refused}")

    def _may_be_gone(self, version: int, time: float) -> bool:
        torn = any(f.kind in TEARS_A_LOG and f.time < time for f in self._all_faults)
        return self._lineage.was_abandoned(version) or (torn and not self._frontier.has(version))

    def _may_be_fenced(self, time: float) -> bool:
        replaced = any(f.kind == "promote" and f.time < time for f in self._all_faults)
        replaced = replaced or passed_over(self._all_faults, time) == self._node
        causes = "old-copy", "rollback", "wipe", "replace", "damage-files"
        return replaced or bool(self._suffered(-math.inf, time, *causes))

    def _over_budget(self, refused: Refused) -> bool:
        logged = self._suffered(refused.time - 3, refused.time + 1, "pin-budget")
        crowded = self._suffered(refused.time - 60, refused.time, "full-disk")
        return bool(crowded and (logged or not self._logs_read))

    def _check_status(self, status: Status) -> None:
        if status.state == "in_step":
            age_s = status.time - self._frontier.outdated_at(
                self._lineage.era_of(status.version), status.version
            )
            if age_s > status.lag_ms / 1000 + _LAG_SLACK_S:
                self._fail(status.time, "lag", f"outdated for {age_s:.1f} s: {status}")
        before = self.status.snapshots_applied if self.status else 0
        self.status = status
        if self._lineage.era_of(status.version) > self._era:
            self._era, self._jumped = self._lineage.era_of(status.version), status.time
        if status.snapshots_applied > before:
            self._check_snapshot(status)

    def _check_snapshot(self, status: Status) -> None:
        self._report.checked["snapshots"] += 1
        causes = ["wipe", "replace", "damage-files"]
        if any(era.time < status.time for era in self._eras):
            causes += ["old-copy", "rollback", "restore"]  # The old data may be of a dead branch.
        first = self._snapshot_time == -math.inf
        jumping = status.time < self._jumped + _COUNTER_SLACK_S or self._lineage.was_abandoned(status.version)
        if not (first or jumping or self._suffered(self._snapshot_time, status.time, *causes)):
            self._fail(status.time, "P4", f"a snapshot although its base was sound: {status}")
        self._snapshot_time = status.time
