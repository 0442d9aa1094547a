"""Changes too large for the writers' lanes, made beside them and compared directly on every node."""

from .fleet import Node, Unexpected
from .resp import Connection, Refusal, Word
from .stage import Stage

_START, _END = b"y", b"z"
_LARGEST_VALUE = 16 << 20


def bulk(stage: Stage) -> None:
    """Loads, edits and purges a key range with the largest values, while one follower misses a part."""
    draw = stage.random
    content: dict[bytes, bytes] = {}

    def put(values: dict[bytes, bytes]) -> None:
        content.update(values)
        change(_puts(values))

    def purge(start: bytes, end: bytes) -> None:
        for key in [key for key in content if start <= key < end]:
            del content[key]
        change(["DELRANGE", start, end])

    def change(operations: list[Word]) -> None:
        away = stage.follower()
        away.kill()
        version = _commit(stage.fleet.primary, operations)
        stage.fleet.start(away)
        expect_everywhere(stage, version, content)

    stage.note(stage.fleet.primary, "bulk")
    huge = draw.randbytes(_LARGEST_VALUE)
    put({b"y%06d" % n: draw.randbytes(draw.randrange(300)) for n in range(20_000)} | {b"y01huge": huge})
    cut = draw.randrange(_LARGEST_VALUE)
    put({b"y01huge": huge[:cut] + b"!" + huge[cut + draw.choice([1, 4000]) :]})
    purge(b"y%06d" % draw.randrange(10_000), b"y%06d" % draw.randrange(10_000, 20_000))
    purge(_START, _END)


def mid_apply(stage: Stage) -> None:
    """Kills a follower at several points of a delta too large for its log. None may leave a trace."""
    fleet, node, draw = stage.fleet, stage.follower(), stage.random
    content = {b"y%06d" % n: draw.randbytes(draw.randrange(2000)) for n in range(30_000)}
    stage.note(node, "mid-apply")
    node.kill()
    version = commit_large(fleet.primary, content)

    def has_got(permille: int) -> bool:
        info = node.info()
        return int(info["transfer_permille"]) >= permille or int(info["version"]) >= version

    for permille in sorted(draw.sample(range(100, 1000), 2)):
        fleet.network.heal(node.name)
        fleet.network.bytes_per_s[node.name] = 20_000_000
        node.kill()
        fleet.start(node)
        stage.expect("converge", f"{node.name} gets on with its delta", lambda: has_got(permille))
        node.kill()
        fleet.run("verify", *node.directories)
        shown = stage.restart_offline(node)
        if _read_range(node) != (content if shown >= version else {}):
            raise Unexpected("P2", f"{node.name} shows part of commit {version} at version {shown}")
    fleet.network.heal(node.name)
    expect_everywhere(stage, version, content)
    purge_large(stage)


def commit_large(primary: Node, values: dict[bytes, bytes]) -> int:
    return _commit(primary, _puts(values))


def purge_large(stage: Stage) -> None:
    expect_everywhere(stage, _commit(stage.fleet.primary, ["DELRANGE", _START, _END]), {})


def _puts(values: dict[bytes, bytes]) -> list[Word]:
    return [word for key, value in values.items() for word in (b"PUT", key, value)]


def _commit(primary: Node, operations: list[Word]) -> int:
    with Connection(primary.address, 120.0) as link:
        version = link.call("COMMIT", *operations)
    if isinstance(version, Refusal):
        raise Unexpected("protocol", f"a large commit was refused: {version}")
    return int(version)


def expect_everywhere(stage: Stage, version: int, content: dict[bytes, bytes]) -> None:
    stage.expect_caught_up(*stage.fleet.nodes, goal=version)
    for node in stage.fleet.nodes:
        if _read_range(node) != content:
            raise Unexpected("P2", f"{node.name} differs after the large commit {version}")


def _read_range(node: Node) -> dict[bytes, bytes]:
    found: dict[bytes, bytes] = {}
    with Connection(node.address, 60.0) as link:
        start, more = _START, True
        while more:
            reply = link.call("RANGE", start, _END, "LIMIT", 5000)
            if isinstance(reply, Refusal):
                raise Unexpected("protocol", f"{node.name} refused a scan: {reply}")
            _, _, pairs, more = reply
            found.update(zip(pairs[::2], pairs[1::2]))
            start = pairs[-2] + b"\0" if pairs else _END
    return found
