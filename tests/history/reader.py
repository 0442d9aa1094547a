"""One node's reading client. It has one request in flight, so its replies are totally ordered."""

import random
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from multiprocessing.synchronize import Event as Flag
from typing import Any
from urllib.parse import quote

from .keyspace import PROBE_KEY, digest, key_bytes, key_number
from .record import Event, Finding, Read, Record, Refused, Span, Status, node_stream
from .resp import Connection, Refusal, Word, encode
from .survey import Survey

_REPLY_TIMEOUT_S = 2.0
_STATUS_EVERY_S = 0.2
_PIN_MS = 2000


class Reader:
    def __init__(self, record: Record, survey: Survey, node: str) -> None:
        self._record, self._survey, self._node = record, survey, node
        self._setup = record.setup()
        self._keyspace = self._setup.keyspace
        self._random = random.Random(f"{self._setup.seed}/{node}")
        self._pins: deque[int] = deque(maxlen=3)
        self._pinned_until: dict[int, float] = {}
        self._known_versions: deque[int] = deque([0], maxlen=300)

    def run(self, stop: Flag) -> None:
        while not stop.is_set():
            try:
                with self._setup.connect(self._node, _REPLY_TIMEOUT_S) as link:
                    self._pinned_until.clear()  # The node may have restarted.
                    self._read_until(link, stop)
            except OSError:
                # Short, because the first answers after a restart are the likeliest to be wrong.
                time.sleep(0.01)

    def read_everything(self, link: Connection) -> None:
        """Pages through all keys. The checker knows these scans by the request name FINAL."""
        start = 0
        while read := self._scan(link, Span(start, self._keyspace.size, 1000, False, False), "FINAL"):
            if read.span is None or not read.span.more or not read.keys or read.keys[-1] < start:
                break
            start = read.keys[-1] + 1
        self.note_status(link)

    def note_status(self, link: Connection) -> dict[str, str]:
        asked, info = time.monotonic(), link.info()
        self._note(
            Status(
                asked,
                info["role"],
                info["state"],
                int(info["version"]),
                int(info["sealed_version"]),
                info["root_hash"],
                int(info["snapshots_applied"]),
                int(info["transfers_refused"]),
                int(info["lag_ms"]),
            )
        )
        return info

    def _read_until(self, link: Connection, stop: Flag) -> None:
        requests: list[Callable[[Connection], object]] = [
            self._read_keys,
            self._read_range,
            self._read_version,
            self._wait_for_version,
            self._read_pinned,
            self._read_together,
            self._read_over_http,
        ]
        self._read_keys(link)
        next_pin = time.monotonic() + (_PIN_MS / 1000 + 0.5 if self._pins else 0)
        while not stop.is_set():
            self._look_at_role(link)
            self._known_versions.append(self._survey.newest_version())
            if time.monotonic() > next_pin:
                self._pin(link)
                next_pin = time.monotonic() + (0.7 if self._feeds_others(link) else _PIN_MS / 1000 + 0.5)
            next_status = time.monotonic() + _STATUS_EVERY_S
            while time.monotonic() < next_status:
                self._random.choices(requests, [8, 6, 3, 1, 1, 1, 1])[0](link)
                time.sleep(1 / self._setup.reads_per_s)

    def _feeds_others(self, link: Connection) -> bool:
        """Only a lone holder is promised its time. A source has others anyway, so its pins overlap."""
        return link.info()["bodies_encoded"] != "0"

    def _look_at_role(self, link: Connection) -> None:
        if self.note_status(link)["role"] == "primary":
            self._survey.note_primary(self._node, link)
        elif not isinstance(link.call("COMMIT", "PUT", PROBE_KEY, "follower"), Refusal):
            self._note(Finding(time.monotonic(), "P2", f"follower {self._node} took a commit"))

    def _draw_keys(self) -> list[int]:
        """Heads from all over the tree, and neighbours that one commit may have written together."""
        draw = self._random.randrange
        lanes = [self._keyspace.lane_of(draw(self._keyspace.size)) for _ in range(16)]
        return [lane[0] for lane in lanes] + self._random.choices(lanes[0], k=12)

    def _read_keys(self, link: Connection, at: int | None = None) -> None:
        keys = self._draw_keys()
        request = "READ" if at is None else "AT"
        sent, reply = self._ask(link, request, at, ["READ", *map(key_bytes, keys)])
        if reply:
            self._note_values(sent, request, at, keys, reply)

    def _read_together(self, link: Connection) -> None:
        groups = [self._draw_keys(), self._draw_keys()]
        reads: list[list[Word]] = [["READ", *map(key_bytes, keys)] for keys in groups]
        sent = time.monotonic()
        link.send(encode(["MULTI"]) + b"".join(map(encode, reads)) + encode(["EXEC"]))
        replies = [link.receive() for _ in range(4)][-1]
        if isinstance(replies, Refusal) or any(isinstance(reply, Refusal) for reply in replies):
            return
        # Both are held to the first one's version.
        joined = [*replies[0][:2], replies[0][2] + replies[1][2]]
        self._note_values(sent, "MULTI", None, groups[0] + groups[1], joined)

    def _read_over_http(self, _: Connection) -> None:
        if address := self._setup.http.get(self._node):
            key, sent = self._random.randrange(self._keyspace.size), time.monotonic()
            with closing(HTTPConnection(address, timeout=_REPLY_TIMEOUT_S)) as link, suppress(HTTPException):
                link.request("GET", "/v1/keys/" + quote(key_bytes(key), safe=""))
                response = link.getresponse()
                if response.status in (200, 404):
                    place = [int(response.headers[f"Tidemark-{name}"]) for name in ("Version", "Restore-Id")]
                    value = response.read() if response.status == 200 else None
                    self._note_values(sent, "HTTP", None, [key], [*place, [value]])

    def _note_values(
        self, sent: float, request: str, at: int | None, keys: list[int], reply: list[Any]
    ) -> None:
        digests = [digest(value) for value in reply[2]]
        self._note(Read(sent, time.monotonic(), request, reply[0], reply[1], at, keys, digests))

    def _read_range(self, link: Connection, at: int | None = None) -> None:
        start = self._random.randrange(self._keyspace.size)
        end = min(self._keyspace.size, start + self._random.randint(1, 150))
        span = Span(start, end, self._random.choice([1, 20, 1000]), self._random.random() < 0.4, False)
        self._scan(link, span, "RANGE" if at is None else "AT", at)

    def _scan(self, link: Connection, span: Span, request: str, at: int | None = None) -> Read | None:
        start = key_bytes(span.start) if span.start else b""
        words: list[Word] = ["RANGE", start, key_bytes(span.end), "LIMIT", span.limit]
        sent, reply = self._ask(link, request, at, [*words, "REV"] if span.reverse else words)
        if not reply:
            return None
        version, restore_id, pairs, more = reply
        keys, digests = list(map(key_number, pairs[::2])), list(map(digest, pairs[1::2]))
        span = span._replace(more=bool(more))
        read = Read(sent, time.monotonic(), request, version, restore_id, at, keys, digests, span)
        self._note(read)
        return read

    def _read_version(self, link: Connection) -> None:
        self._ask_version(link, "VERSION", None, [])

    def _wait_for_version(self, link: Connection) -> None:
        recent = self._random.random() < 0.3
        version = self._known_versions[-1] if recent else self._random.choice(self._known_versions)
        self._ask_version(link, "WAITVERSION", version, [version, 30])

    def _pin(self, link: Connection) -> None:
        if read := self._ask_version(link, "PIN", None, [_PIN_MS]):
            self._pins.append(read.version)
            self._pinned_until[read.version] = read.sent + _PIN_MS / 1000

    def _read_pinned(self, link: Connection) -> None:
        if self._pins:
            read = self._read_keys if self._random.random() < 0.5 else self._read_range
            read(link, self._random.choice(self._pins))

    def _ask_version(
        self, link: Connection, request: str, asked: int | None, arguments: list[Word]
    ) -> Read | None:
        sent, reply = self._ask(link, request, asked, [request, *arguments])
        if not reply:
            return None
        read = Read(sent, time.monotonic(), request, reply[0], reply[1], asked, commit_time_ms=reply[2])
        self._note(read)
        return read

    def _ask(
        self, link: Connection, request: str, asked: int | None, words: list[Word]
    ) -> tuple[float, list[Any] | None]:
        pin = asked if request == "AT" else None
        sent = time.monotonic()
        reply = link.call(*words) if pin is None else link.call("AT", pin, *words)
        if not isinstance(reply, Refusal):
            return sent, reply
        now = time.monotonic()
        if pin is not None and now < self._pinned_until.get(pin, 0):
            request = "AT-IN-TIME-SHARED" if self._feeds_others(link) else "AT-IN-TIME"
        self._note(Refused(now, request, *reply, asked))
        return sent, None

    def _note(self, event: Event) -> None:
        self._record.append(node_stream(self._node), event)
