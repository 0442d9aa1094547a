"""Many clients on the same few keys, which the writers' lanes avoid. Versions give the order to replay."""

import bisect
import json
import math
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from .fleet import Node, Unexpected
from .resp import Connection, Refusal, encode
from .stage import Stage

_START, _END = "x", "y"
_KEYS = [f"x{number:02}" for number in range(12)]
_CLIENTS, _ROUNDS, _DEPTH = 12, 25, 8
_HTTP_FIELDS = {"DELRANGE": ("start", "end")}

Operations = list[tuple[str, ...]]
Content = dict[str, str]


@dataclass
class Conflict:
    """It took effect on some version from `after` to `before`."""

    operations: Operations
    after: int
    before: float = math.inf


@dataclass
class Observed:
    commits: list[tuple[int, Operations]] = field(default_factory=list)
    conflicts: list[Conflict] = field(default_factory=list)
    views: list[tuple[int, Content]] = field(default_factory=list)


def contention(stage: Stage) -> None:
    """Pipelined and HTTP commits race on twelve keys. Then SET, MSET and DEL meet a crash."""
    primary, seen = stage.fleet.primary, Observed()
    stage.note(primary, "contention")
    with ThreadPoolExecutor(_CLIENTS) as pool:
        seeds = [stage.random.random() for _ in range(_CLIENTS)]
        list(pool.map(lambda n: _race(stage, random.Random(seeds[n]), n == 0, seen), range(_CLIENTS)))
    expected = check_serial(seen) | {"x00": "set", "x01": "a", "x02": "b"}
    del expected["x01"]
    with Connection(primary.address, 60.0) as link:
        link.send(b"".join(map(encode, [["SET", "x00", "set"], ["MSET", "x01", "a", "x02", "b"]])))
        link.send(encode(["DEL", "x01", "x99"]))
        replies = [link.receive() for _ in range(3)]
    with stage.outage():
        primary.kill()
        stage.fleet.start(primary)
        stage.expect_serving(primary, "P1", "after a kill")
    with Connection(primary.address, 60.0) as link:
        if (replies, _view(link)[1]) != ([b"OK", b"OK", 1], expected):
            raise Unexpected("P1", f"after {replies} and a kill: {_view(link)}, not {expected}")
        link.call("COMMIT", "DELRANGE", _START, _END)


def _race(stage: Stage, draw: random.Random, over_http: bool, seen: Observed) -> None:
    primary, other = stage.fleet.primary, draw.choice(stage.fleet.nodes)
    with Connection(primary.address, 60.0) as link, Connection(other.address, 60.0) as watcher:
        for _ in range(_ROUNDS):
            seen.views.append(_view(watcher))
            after, content = _view(link)
            seen.views.append((after, content))
            batch = [_draw_commit(draw, content) for _ in range(draw.randint(1, _DEPTH))]
            if not over_http:
                link.send(b"".join(encode(["COMMIT", *sum(commit, ())]) for commit in batch))
            unbounded: list[Conflict] = []
            for operations in batch:
                reply = _post(primary, operations) if over_http else link.receive()
                if isinstance(reply, int) and reply > after:
                    seen.commits.append((reply, operations))
                    for conflict in unbounded:
                        conflict.before = min(conflict.before, reply - 1)
                    after = reply
                elif isinstance(reply, Refusal) and reply.code == "CONFLICT":
                    unbounded.append(Conflict(operations, after))
                else:
                    raise Unexpected("order", f"a commit after version {after} got {reply}")
            done = _view(link)[0]
            seen.conflicts += [Conflict(c.operations, c.after, min(c.before, done)) for c in unbounded]
            _transact(link, draw, seen)


def _transact(link: Connection, draw: random.Random, seen: Observed) -> None:
    """What a transaction of Redis's requests has read or watched becomes the conditions of its commit."""
    watched, swapped, claimed, taken, written = draw.choices(_KEYS, k=5)
    value = draw.randbytes(4).hex()

    def found(key: str, old: bytes | None) -> tuple[str, ...]:
        return ("IFABSENT", key) if old is None else ("IF", key, old.decode())

    requests = [["WATCH", watched], ["GET", watched], ["MULTI"], ["SET", swapped, value, "GET"]]
    requests += [
        ["SET", claimed, value, "NX", "GET"],
        ["GETDEL", taken],
        ["COMMIT", "PUT", written, value],
        ["EXEC"],
    ]
    link.send(b"".join(map(encode, requests)))
    _, first, *_, replies = [link.receive() for _ in requests]
    if isinstance(replies, Refusal):
        raise Unexpected("protocol", f"a transaction was refused: {replies}")
    if replies:
        operations = [found(watched, first), found(swapped, replies[0]), ("PUT", swapped, value)]
        operations += [found(claimed, replies[1]), *[("PUT", claimed, value)] * (replies[1] is None)]
        operations += [found(taken, replies[2]), ("DEL", taken), ("PUT", written, value)]
        seen.commits.append((replies[3], operations))


def _draw_commit(draw: random.Random, content: Content) -> Operations:
    operations: Operations = []
    for _ in range(draw.randint(1, 4)):
        key, chance = draw.choice(_KEYS), draw.random()
        if chance < 0.25:
            operations.append(("IF", key, content[key]) if key in content else ("IFABSENT", key))
        elif chance < 0.35:
            operations.append(("DEL", key))
        elif chance < 0.4:
            operations.append(("DELRANGE", key, draw.choice([end for end in [*_KEYS, _END] if end > key])))
        else:
            operations.append(("PUT", key, draw.randbytes(draw.choice([4, 4, 400, 3000])).hex()))
    return operations


def _post(node: Node, operations: Operations) -> int | Refusal:
    rows = [
        {"op": verb.lower(), **dict(zip(_HTTP_FIELDS.get(verb, ("key", "value")), arguments))}
        for verb, *arguments in operations
    ]
    body = json.dumps({"operations": rows}).encode()
    request = Request(f"http://{node.http_address}/v1/commit", body, {"Content-Type": "application/json"})
    try:
        with build_opener(ProxyHandler({})).open(request, timeout=60) as response:
            return int(json.load(response)["version"])
    except HTTPError as error:
        return Refusal(json.load(error)["error"], "")


def _view(link: Connection) -> tuple[int, Content]:
    reply = link.call("RANGE", _START, _END)
    if isinstance(reply, Refusal):
        raise Unexpected("protocol", f"a scan was refused: {reply}")
    words = [word.decode() for word in reply[2]]
    return reply[0], dict(zip(words[::2], words[1::2]))


def _applied(operations: Operations, content: Content) -> Content | None:
    content = dict(content)
    for verb, key, *rest in operations:
        if verb == "PUT":
            content[key] = rest[0]
        elif verb == "DEL":
            content.pop(key, None)
        elif verb == "DELRANGE":
            content = {k: value for k, value in content.items() if not key <= k < rest[0]}
        elif content.get(key) != (rest[0] if verb == "IF" else None):
            return None
    return content


def check_serial(seen: Observed) -> Content:
    """Everything seen must fit the commits run one at a time, in version order. Returns the last state."""
    versions, states = [0], [Content()]
    for version, operations in sorted(seen.commits):
        state = _applied(operations, states[-1])
        if state is None or version == versions[-1]:
            raise Unexpected("conditions", f"version {version} cannot follow version {versions[-1]}")
        versions.append(version)
        states.append(state)
    for conflict in seen.conflicts:
        first, end = (bisect.bisect_right(versions, v) for v in (conflict.after, conflict.before))
        if all(_applied(conflict.operations, state) is not None for state in states[first - 1 : end]):
            raise Unexpected("conditions", f"a conflict from {conflict.after} to {conflict.before} is false")
    for version, content in seen.views:
        if content != states[bisect.bisect_right(versions, version) - 1]:
            raise Unexpected("P2", f"the contended keys are wrong at version {version}")
    return states[-1]
