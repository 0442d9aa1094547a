"""One writing client. It pipelines paced commits and resends each until it has a final answer."""

import random
import time
from collections import deque
from multiprocessing.synchronize import Event as Flag

from .counter import Counter
from .keyspace import PROBE_KEY, digest, key_bytes
from .record import Commit, Event, Finding, Race, Read, Record, Refused, Resend, writer_stream
from .resp import Connection, Refusal, encode
from .survey import Survey, jumps_of
from .workload import Draft, Workload

_REPLY_TIMEOUT_S = 3.0
_LARGEST_BATCH = 400
_LINGER_S = 8.0


def _outcome(link: Connection, draft: Draft) -> int | Refusal:
    reply = [link.receive() for _ in range(draft.replies)][-1]
    outcome: int | Refusal = reply[0] if isinstance(reply, list) else reply
    return outcome


class Writer:
    def __init__(self, record: Record, survey: Survey, index: int, stop: Flag) -> None:
        self._record, self._survey, self._index, self._stop = record, survey, index, stop
        self._setup = record.setup()
        self._workload = Workload(self._setup.keyspace, index, self._setup.seed)
        self._random = random.Random(index)
        self._rate = self._setup.commits_per_s / self._setup.keyspace.writers
        self._due = time.monotonic()
        self._era = 0
        self._harms = 0  # To the files of its primary.
        self._seen = 0  # A version of that era.
        self._era_was_newest = time.monotonic()
        self._pending: deque[Draft] = deque()
        self._repeatable: deque[tuple[Draft, int]] = deque(maxlen=200)
        self._counter = Counter(b"%s-count-%d" % (PROBE_KEY, index))
        self._events: list[Event] = []

    def run(self, give_up: Flag) -> None:
        while (self._pending or not self._stop.is_set()) and not give_up.is_set():
            try:
                self._write_to_primary(give_up)
            except OSError:
                time.sleep(0.02)
            self._flush()
        for draft in self._pending:
            self._conclude(draft, "", "unknown", 0)
        self._flush()

    def _wanted_era(self) -> int:
        """The first writer lingers after a jump, like a client that still reaches the old primary."""
        newest = self._survey.era_starts()[-1]
        if newest == self._era:
            self._era_was_newest = time.monotonic()
        lingers = self._index == 0 and time.monotonic() < self._era_was_newest + _LINGER_S
        return self._era if lingers else newest

    def _node_for(self, era: int) -> str | None:
        return self._survey.primary_of(era)

    def _greet(self, link: Connection) -> None:
        """Before the first commit on a connection."""

    def _least_read(self, floor: int, own: int) -> int:
        """The version that a read must have, behind everyone's acknowledged commits and its own."""
        return floor

    def _write_to_primary(self, give_up: Flag) -> None:
        era = self._wanted_era()
        node = self._node_for(era)
        if node is None:
            raise ConnectionError("no primary yet")
        with self._setup.connect(node, _REPLY_TIMEOUT_S) as link:
            reply = link.call("VERSION")
            if isinstance(reply, Refusal) or max(jumps_of(link), default=0) != era:
                raise ConnectionError("not the primary of this era")
            self._greet(link)
            harms = sum(f.kind == "damage-files" and f.node == node for f in self._record.faults())
            if era != self._era:
                self._counter.forget()
            if era != self._era or harms != self._harms:
                self._era, self._harms = era, harms
                for _ in range(20):
                    self._repeat_acknowledged(link)
            self._seen = reply[0]
            self._look_for_forgotten(link, node)
            self._repeat_acknowledged(link)
            while self._wanted_era() == era and not give_up.is_set():
                if not self._pending:
                    if self._stop.is_set():
                        return
                    self._survey.rest(self._stop)
                    self._pending.extend(self._workload.draw(self._wait_for_batch()))
                self._exchange(link, node)
                if self._random.random() < 0.02:
                    self._repeat_acknowledged(link)
                self._flush()

    def _look_for_forgotten(self, link: Connection, node: str) -> None:
        """IDs are forgotten at a jump or through damage. A read tells whether such a commit is there."""
        for draft in list(self._pending):
            jumped = bool(draft.eras) and self._era not in draft.eras
            if not (jumped or draft.forgotten):
                continue
            reply = link.call("READ", key_bytes(draft.head))
            if isinstance(reply, Refusal):
                raise ConnectionError("outcome unknown")
            draft.forgotten = False
            if reply[2] != [draft.head_value]:
                draft.set_since(self._seen)
            elif jumped:
                draft.eras.append(self._era)
                self._conclude(draft, node, "inherited", 0)
                self._pending.remove(draft)
            else:
                self._conclude(draft, node, "found", reply[0])
                self._pending.remove(draft)

    def _wait_for_batch(self) -> int:
        time.sleep(max(0.0, self._due + 0.004 - time.monotonic()))
        now = time.monotonic()
        self._due = max(self._due, now - 1.0)
        count = min(_LARGEST_BATCH, 1 + int((now - self._due) * self._rate))
        self._due += count / self._rate
        return count

    def _exchange(self, link: Connection, node: str) -> None:
        """Sends the pending commits. Some end with a rival and a copy of the last, a read or counts."""
        batch = list(self._pending)
        for draft in batch:
            draft.sends += 1
            draft.sent = draft.sent or time.monotonic()
            if self._era not in draft.eras:
                draft.eras.append(self._era)
                draft.set_since(self._seen)
        rival = self._workload.rival_of(batch[-1]) if self._random.random() < 0.2 else None
        extras = [rival, batch[-1].request] if rival else []
        batch[-1].sends += bool(rival)
        heads = [draft.head for draft in batch[-4:]] if self._random.random() < 0.1 else []
        extras += [encode(["READ", *map(key_bytes, heads)])] if heads else []
        counts = self._random.random() < 0.1
        extras += [self._counter.requests()] if counts else []
        newest = self._survey.newest_version()
        floor = newest if self._survey.era_of(newest) == self._era else 0
        own = 0
        link.send(b"".join([draft.request for draft in batch] + extras))
        if self._survey.wait_while_deaf(self._stop) or self._random.random() < 0.001:
            raise ConnectionError("the replies are dropped on purpose")
        for draft in batch:
            reply = _outcome(link, draft)
            if isinstance(reply, int):
                if draft.sends == 1 and reply <= floor:
                    text = f"a commit that came after version {floor} got version {reply}"
                    self._events.append(Finding(time.monotonic(), "order", text))
                floor, own = max(floor, reply), max(own, reply)
                self._seen = max(self._seen, reply)
                self._conclude(draft, node, "ok", reply)
            elif reply.code == "CONFLICT":
                self._conclude(draft, node, "conflict", 0)
            elif reply.code == "NOSPACE" and draft.sends == 1:
                self._events.append(Refused(time.monotonic(), "COMMIT", *reply))
                self._conclude(draft, node, "no space", 0)
            else:
                draft.forgotten = reply.code == "UNKNOWN"
                self._events.append(Refused(time.monotonic(), "COMMIT", *reply))
                raise ConnectionError("outcome unknown")
            self._pending.popleft()
        least = self._least_read(floor, own)
        if rival:
            rival_reply, copy_reply = link.receive(), _outcome(link, batch[-1])
            if isinstance(reply, int):
                self._note_resend(reply, copy_reply)
                if isinstance(rival_reply, int):
                    self._events.append(Race(time.monotonic(), reply, rival_reply))
        if heads and not isinstance(read := link.receive(), Refusal):
            now, digests = time.monotonic(), list(map(digest, read[2]))
            self._events.append(Read(now, now, "READ after commits", read[0], read[1], least, heads, digests))
        if counts:
            self._events += [Finding(time.monotonic(), "P1", text) for text in self._counter.receive(link)]

    def _repeat_acknowledged(self, link: Connection) -> None:
        if self._repeatable:
            draft, version = self._random.choice(self._repeatable)
            altered = self._random.random() < 0.2
            link.send(draft.altered() if altered else draft.request)
            self._note_resend(version, link.receive() if altered else _outcome(link, draft), altered)

    def _note_resend(self, version: int, reply: int | Refusal, altered: bool = False) -> None:
        answer: int | str = reply.code if isinstance(reply, Refusal) else reply
        after_jump = self._survey.era_of(version) != self._era
        self._events.append(Resend(time.monotonic(), version, answer, after_jump, altered))

    def _conclude(self, draft: Draft, node: str, outcome: str, version: int) -> None:
        now = time.monotonic()
        self._events.append(
            Commit(draft.sent, now, node, draft.head, draft.operations, outcome, version, draft.eras)
        )
        if outcome in ("ok", "found"):
            self._workload.head_values[draft.head] = draft.head_value
        if outcome == "ok":
            self._repeatable.append((draft, version))
            self._survey.note_acknowledged(self._index, version)

    def _flush(self) -> None:
        if self._events:
            self._record.append(writer_stream(self._index), *self._events)
            self._events.clear()
