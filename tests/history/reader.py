"""One node's reading client. It uses one of its connections at a time, so its replies are totally ordered."""

import random
import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing.synchronize import Event as Flag
from typing import Any

from .http_reads import get_key, get_range
from .keyspace import PROBE_KEY, digest, key_bytes, key_number
from .record import Event, Finding, Read, Record, Refused, Span, Status, node_stream
from .resp import Connection, Refusal, Word, encode
from .survey import Survey

_REPLY_TIMEOUT_S = 2.0
_STATUS_EVERY_S = 0.2
_PIN_MS = 2000
_CONNECTIONS = 4  # So that different threads of the server answer.


def _range_words(span: Span) -> list[Word]:
    start = key_bytes(span.start) if span.start else b""
    return ["RANGE", start, key_bytes(span.end), "LIMIT", span.limit, *["REV"] * span.reverse]


def _ask_for_fresh_reads(links: list[Connection]) -> None:
    """A pair's primary promises them only where ROLE has said so."""
    for link in links:
        if link.call("ROLE")[0] != b"master":
            raise ConnectionError("it is the primary no longer")


class Reader:
    def __init__(self, record: Record, survey: Survey, node: str) -> None:
        self._record, self._survey, self._node = record, survey, node
        self._setup = record.setup()
        self._keyspace = self._setup.keyspace
        self._random = random.Random(f"{self._setup.seed}/{node}")
        self._pins: deque[int] = deque(maxlen=3)
        self._pinned_until: dict[int, float] = {}
        self._known_versions: deque[int] = deque([0], maxlen=300)
        self._has_served = False
        self._role = ""  # A member's, when the connections were made.

    def run(self, stop: Flag) -> None:
        while not stop.is_set():
            try:
                with ExitStack() as stack:
                    links = [
                        stack.enter_context(self._setup.connect(self._node, _REPLY_TIMEOUT_S))
                        for _ in range(_CONNECTIONS)
                    ]
                    self._pinned_until.clear()  # The node may have restarted.
                    self._has_served = False
                    self._read_until(links, stop)
            except OSError:
                # Short, because the first answers after a restart are the likeliest to be wrong.
                time.sleep(0.01)

    def read_everything(self, link: Connection) -> None:
        """Pages through all keys. The checker knows these scans by the request name FINAL."""
        if self._setup.in_group(self._node):
            link.call("ROLE")  # or a member that has just stepped down would close it within 2 s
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

    def _read_until(self, links: list[Connection], stop: Flag) -> None:
        link = links[0]
        requests: list[Callable[[Connection], object]] = [
            self._read_keys,
            self._read_range,
            self._read_version,
            self._wait_for_version,
            self._read_pinned,
            self._read_together,
            self._read_pipelined,
            self._read_over_http,
            self._read_plainly,
        ]
        if self._setup.in_group(self._node):
            # Its role holds for these connections, as it closes them on stepping down.
            self._role = self.note_status(link)["role"]
            if self._setup.members == 2 and self._role == "primary":
                _ask_for_fresh_reads(links)
        self._read_keys(link)
        next_pin = time.monotonic() + (_PIN_MS / 1000 + 0.5 if self._pins else 0)
        while not stop.is_set():
            self._survey.rest(stop)
            self._look_at_role(link)
            self._known_versions.append(self._survey.newest_version())
            if time.monotonic() > next_pin:
                self._pin(link)
                next_pin = time.monotonic() + (0.7 if self._feeds_others(link) else _PIN_MS / 1000 + 0.5)
            next_status = time.monotonic() + _STATUS_EVERY_S
            while time.monotonic() < next_status:
                self._random.choices(requests, [8, 6, 3, 1, 1, 1, 1, 1, 2])[0](self._random.choice(links))
                time.sleep(1 / self._setup.reads_per_s)

    def _feeds_others(self, link: Connection) -> bool:
        """A source has other holders anyway, so its pins overlap."""
        return link.info()["bodies_encoded"] != "0"

    def _look_at_role(self, link: Connection) -> None:
        info = self.note_status(link)
        if info["role"] == "primary":
            # A pair's primary goes on serving reads when it has been replaced unawares.
            if info.get("group_has_majority", "1") == "1":
                self._survey.note_primary(self._node, link)
            if self._setup.members == 2 and self._role != "primary":
                raise ConnectionError("it has taken over, so fresh reads must be asked for")
        elif self._setup.in_group(self._node) or self._node in self._setup.forwarders:
            pass  # It may take over before a probe arrives, or pass that on.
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

    def _read_plainly(self, link: Connection) -> None:
        """Redis's reads of one key must agree with each other, and with the version that LASTREAD gives."""
        keys = self._draw_keys()
        names = list(map(key_bytes, keys))
        reads: list[list[Word]] = [[verb, names[0]] for verb in ("GET", "EXISTS", "STRLEN")]
        reads += [["GETRANGE", names[0], 1, -1], ["KEYS", b"".join(b"\\%c" % byte for byte in names[0])]]
        reads = [["MULTI"], ["MGET", *names], *reads, ["EXEC"], ["LASTREAD"]]
        sent = time.monotonic()
        link.send(b"".join(map(encode, reads)))
        replies, last_read = [link.receive() for _ in reads][-2:]
        if isinstance(replies, Refusal) or isinstance(last_read, Refusal):
            return
        self._note_values(sent, "MGET", None, keys, [*last_read, replies[0]])
        value = replies[0][0]
        there, text = int(value is not None), value or b""
        if replies[1:] != [value, there, len(text), text[1:], names[:there]]:
            self._note(Finding(sent, "P2", f"{self._node}'s reads of key {keys[0]} disagree: {replies[1:]}"))

    def _read_pipelined(self, link: Connection) -> None:
        """Long reads among short ones, which a server might be tempted to run out of order."""
        groups = [self._draw_keys()[: self._random.choice([1, 1, 28])] for _ in range(8)]
        span, place = self._draw_span(), self._random.randrange(len(groups))
        requests = [encode(["READ", *map(key_bytes, keys)]) for keys in groups]
        requests.insert(place, encode(_range_words(span)))
        sent = time.monotonic()
        link.send(b"".join(requests))
        for keys in [*groups[:place], None, *groups[place:]]:
            if reply := self._accept(link, "pipelined", None, link.receive()):
                if keys:
                    self._note_values(sent, "pipelined", None, keys, reply)
                else:
                    self._note_scan(sent, "pipelined", None, span, reply)

    def _read_over_http(self, _: Connection) -> None:
        if address := self._setup.http.get(self._node):
            least = self._random.choice([None, self._random.choice(self._known_versions)])
            wait = {"min_version": least, "timeout_ms": 30} if least else {}
            key, span = self._random.randrange(self._keyspace.size), self._draw_span()
            sent = time.monotonic()
            if reply := get_key(address, key, wait):
                self._note_values(sent, "HTTP", least, [key], reply)
            sent = time.monotonic()
            if reply := get_range(address, span, wait):
                self._note_scan(sent, "HTTP", least, span, reply)

    def _note_values(
        self, sent: float, request: str, at: int | None, keys: list[int], reply: list[Any]
    ) -> None:
        digests = [digest(value) for value in reply[2]]
        self._note(Read(sent, time.monotonic(), request, reply[0], reply[1], at, keys, digests))

    def _draw_span(self) -> Span:
        start = self._random.randrange(self._keyspace.size)
        end = min(self._keyspace.size, start + self._random.randint(1, 150))
        return Span(start, end, self._random.choice([1, 20, 1000]), self._random.random() < 0.4, False)

    def _read_range(self, link: Connection, at: int | None = None) -> None:
        self._scan(link, self._draw_span(), "RANGE" if at is None else "AT", at)

    def _scan(self, link: Connection, span: Span, request: str, at: int | None = None) -> Read | None:
        sent, reply = self._ask(link, request, at, _range_words(span))
        return self._note_scan(sent, request, at, span, reply) if reply else None

    def _note_scan(self, sent: float, request: str, at: int | None, span: Span, reply: list[Any]) -> Read:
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
        """Half of the pins are short, and then extended."""
        ttl_ms = self._random.choice([_PIN_MS, _PIN_MS // 4])
        if read := self._ask_version(link, "PIN", None, [ttl_ms]):
            self._pins.append(read.version)
            self._pinned_until[read.version] = read.sent + ttl_ms / 1000
            if ttl_ms < _PIN_MS:
                sent, reply = self._ask(link, "AT", read.version, ["PIN", _PIN_MS])
                if reply:
                    self._pinned_until[read.version] = sent + _PIN_MS / 1000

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
        return sent, self._accept(link, request, asked, reply)

    def _accept(
        self, link: Connection, request: str, asked: int | None, reply: list[Any] | Refusal
    ) -> list[Any] | None:
        if not isinstance(reply, Refusal):
            self._has_served = True
            return reply
        now = time.monotonic()
        if reply.code == "LOADING" and self._has_served and not self._setup.in_group(self._node):
            self._note(Finding(now, "P5", f"{self._node} stopped serving without a restart: {reply}"))
        if request == "AT" and now < self._pinned_until.get(asked or 0, 0):
            request = "AT-IN-TIME"
        self._note(Refused(now, request, *reply, asked))
        return None

    def _note(self, event: Event) -> None:
        self._record.append(node_stream(self._node), event)
