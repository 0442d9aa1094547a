"""The record of a run: a directory of JSON Lines files, each written by one process.

Times are seconds on the recording machine's monotonic clock. Keys and values are numbers (keyspace.py).
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .keyspace import Keyspace
from .resp import Connection

FORMAT = 2
_CUT_OFF_AFTER_TAKEOVER_S = 10.0

# A name and two numbers: PUT key digest, DEL key 0, DELRANGE start end, IF key digest, IFABSENT key 0.
Operation = tuple[str, int, int]


class Setup(NamedTuple):
    nodes: dict[str, str]  # Name to client address. The first starts as the primary.
    keyspace: Keyspace
    seed: int
    commits_per_s: int
    reads_per_s: int
    stall_limit_s: float
    password_file: str = ""
    http: dict[str, str] = {}  # Name to HTTP address, for nodes that have one and need no password.
    logs_read: bool = False  # Whether each logged end of pins is in the record, as the fault "pin-budget".
    members: int = 1  # How many of the first nodes are a group.
    forwarders: list[str] = []  # The last writers go through these followers, one through each.

    def forwarder_of(self, writer: int) -> str | None:
        place = writer - self.keyspace.writers + len(self.forwarders)
        return self.forwarders[place] if place >= 0 else None

    def in_group(self, node: str) -> bool:
        return self.members > 1 and node in list(self.nodes)[: self.members]

    def connect(self, node: str, timeout_s: float) -> Connection:
        return Connection(self.nodes[node], timeout_s, self.password_file)


class Commit(NamedTuple):
    """A commit with its final answer. It was resent under one ID until it had one."""

    sent: float
    answered: float
    node: str
    head: int
    operations: list[Operation]
    # "ok", "conflict", "no space", "unknown", "inherited" if found done after a jump, or "found" if a read
    # showed it after its ID was lost.
    outcome: str
    version: int  # If it was found, that of the read.
    eras: list[int]  # The start of each era on which it was sent, in order.


class Resend(NamedTuple):
    """The answer to an ID that had been acknowledged already."""

    time: float
    first_version: int
    reply: int | str
    after_jump: bool = False  # It went to the primary of a later era.
    altered: bool = False  # It has the ID, but other operations.


class Race(NamedTuple):
    """A commit went through although the one before it had made its condition false."""

    time: float
    winner_version: int
    loser_version: int


class Span(NamedTuple):
    start: int
    end: int
    limit: int
    reverse: bool
    more: bool


class Read(NamedTuple):
    """Any reply that carries a version."""

    sent: float
    answered: float
    request: str
    version: int
    restore_id: int
    asked_version: int | None = None  # Of AT and WAITVERSION.
    keys: list[int] = []
    digests: list[int] = []
    span: Span | None = None
    commit_time_ms: int | None = None


class Refused(NamedTuple):
    time: float
    request: str
    code: str
    text: str
    asked_version: int | None = None


class Status(NamedTuple):
    time: float  # When it was asked for.
    role: str
    state: str
    version: int
    sealed_version: int
    root_hash: str
    snapshots_applied: int
    transfers_refused: int
    lag_ms: int


class Era(NamedTuple):
    """A jump: version `start` holds the state of version `fork`, by the new primary's account."""

    time: float
    node: str
    start: int
    fork: int


class Fault(NamedTuple):
    """Written before the fault begins, or for a change of disks while the node is down."""

    time: float
    node: str
    kind: str


def passed_over(faults: list[Fault], time: float) -> str | None:
    """The member that was cut off when an operator had another take over, until the next such fault."""
    kinds = "partition", "pause", "kill", "takeover"
    match [fault for fault in faults if fault.kind in kinds and fault.time < time]:
        case [*_, Fault(_, lost, "partition" | "pause"), Fault(taken, heir, "takeover")]:
            return lost if lost != heir and time - taken < _CUT_OFF_AFTER_TAKEOVER_S else None
    return None


class Finding(NamedTuple):
    """A broken promise. Live checks write these to the record, and the checker passes them on."""

    time: float
    promise: str
    text: str


Event = Commit | Resend | Race | Read | Refused | Status | Era | Fault | Finding
_KINDS = {kind.__name__: kind for kind in (Commit, Resend, Race, Read, Refused, Status, Era, Fault, Finding)}
_to_json = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode


class Record:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def begin(self, setup: Setup) -> None:
        self.directory.mkdir(parents=True)
        fields = {"format": FORMAT, **setup._asdict()}
        (self.directory / "setup.json").write_text(json.dumps(fields))

    def setup(self) -> Setup:
        fields = json.loads((self.directory / "setup.json").read_text())
        if fields.pop("format") != FORMAT:
            raise ValueError(f"{self.directory} is not a record of format {FORMAT}")
        return Setup(**fields)._replace(keyspace=Keyspace(*fields["keyspace"]))

    def append(self, stream: str, *events: Event) -> None:
        lines = [_to_json((type(event).__name__, event)) + "\n" for event in events]
        with self._path(stream).open("a") as file:
            file.write("".join(lines))

    def events(self, stream: str) -> Iterator[Event]:
        if not self._path(stream).exists():
            return
        with self._path(stream).open() as file:
            for line in file:
                kind, fields = json.loads(line)
                yield _KINDS[kind](*fields)

    def eras(self) -> list[Era]:
        return [event for event in self.events("run") if isinstance(event, Era)]

    def faults(self) -> list[Fault]:
        return [event for event in self.events("run") if isinstance(event, Fault)]

    def _path(self, stream: str) -> Path:
        return self.directory / f"{stream}.jsonl"


def writer_stream(writer: int) -> str:
    return f"writer-{writer}"


def node_stream(node: str) -> str:
    return f"node-{node}"
