"""Writers that reach the primary only through a follower. No fault of such a run may jump the version."""

import time
from collections import deque
from multiprocessing.synchronize import Event as Flag
from typing import Any

from .http_reads import get_key
from .keyspace import PROBE_KEY, digest, key_bytes, key_number
from .record import Finding, Read, Record, Refused, Span
from .resp import Connection, Refusal
from .survey import Survey
from .writer import Writer

TOKEN = "forwarder"
PREFIXES = "k", PROBE_KEY.decode()


class ForwardingWriter(Writer):
    def __init__(self, record: Record, survey: Survey, index: int, stop: Flag) -> None:
        super().__init__(record, survey, index, stop)
        self._follower = self._setup.forwarder_of(index) or ""
        self._least = 0  # That this connection's reads must have.
        self._probes = 0
        self._unsent: deque[bytes] = deque(maxlen=300)  # Keys whose only write got OFFLINE.

    def _node_for(self, era: int) -> str:
        return self._follower

    def _greet(self, link: Connection) -> None:
        self._least = 0
        self._probes += 1
        key = b"%s-%d-%d" % (PROBE_KEY, self._index, self._probes)
        if isinstance(reply := link.call("COMMIT", "PUT", key, "sent"), Refusal):
            if reply.code == "OFFLINE":
                self._unsent.append(key)
            if reply.code != "READONLY":  # The follower has yet to get its token.
                self._events.append(Refused(time.monotonic(), "COMMIT", *reply))
            raise ConnectionError("no way to the primary")
        if not isinstance(link.call("COMMIT", "PUT", "beyond-the-prefixes", ""), Refusal):
            self._events.append(Finding(time.monotonic(), "forwarding", "a write beyond the token's went in"))

    def _least_read(self, floor: int, own: int) -> int:
        self._least = max(self._least, own)
        return self._least

    def _exchange(self, link: Connection, node: str) -> None:
        super()._exchange(link, node)
        keys = self._setup.keyspace.lane_of(self._random.choice(self._setup.keyspace.keys_of(self._index)))
        reads = [self._read_after_write, self._read_latest, self._scan_latest, self._read_latest_over_http]
        self._random.choice(reads)(link, keys)
        if self._unsent and self._random.random() < 0.1:
            self._look_for_unsent(link)

    def _read_after_write(self, link: Connection, keys: range) -> None:
        sent, reply = time.monotonic(), _answer(link.call("READ", *map(key_bytes, keys)))
        self._note_read(sent, "READ after a forwarded write", self._least, list(keys), reply)
        self._least = reply[0] if self._least else 0

    def _newest(self) -> int:
        """A pair's primary goes on serving reads when it has been replaced unawares."""
        return 0 if self._setup.members == 2 else self._survey.newest_version()

    def _read_latest(self, link: Connection, keys: range) -> None:
        sent, newest = time.monotonic(), self._newest()
        reply = _answer(link.call("LATEST", "READ", *map(key_bytes, keys)))
        self._note_read(sent, "LATEST READ", newest, list(keys), reply)

    def _scan_latest(self, link: Connection, keys: range) -> None:
        sent, newest = time.monotonic(), self._newest()
        reply = _answer(link.call("LATEST", "RANGE", key_bytes(keys.start), key_bytes(keys.stop)))
        span, pairs = Span(keys.start, keys.stop, 1000, False, bool(reply[3])), reply[2]
        found = list(map(key_number, pairs[::2]))
        self._note_read(sent, "LATEST RANGE", newest, found, [*reply[:2], pairs[1::2]], span)

    def _read_latest_over_http(self, _: Connection, keys: range) -> None:
        sent, newest = time.monotonic(), self._newest()
        if reply := get_key(self._setup.http[self._follower], keys[0], {"latest": "true"}):
            self._note_read(sent, "latest over HTTP", newest, [keys[0]], reply)

    def _look_for_unsent(self, link: Connection) -> None:
        if any(_answer(link.call("LATEST", "READ", *self._unsent))[2]):
            self._events.append(Finding(time.monotonic(), "forwarding", "a write that got OFFLINE went in"))

    def _note_read(
        self,
        sent: float,
        request: str,
        least: int,
        keys: list[int],
        reply: list[Any],
        span: Span | None = None,
    ) -> None:
        digests = list(map(digest, reply[2]))
        self._events.append(
            Read(sent, time.monotonic(), request, reply[0], reply[1], least, keys, digests, span)
        )


def _answer(reply: list[Any] | Refusal) -> list[Any]:
    if not isinstance(reply, Refusal):
        return reply
    if reply.code in ("OFFLINE", "TIMEOUT", "LOADING", "READONLY", "FENCED"):
        raise ConnectionError(reply)
    raise ValueError(f"a sound read was refused: {reply}")
