"""CHANGES and GET /v1/changes."""

import random
import select

import pytest

from harness import free_address
from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized


def apply(copy, operations):
    for verb, first, second in operations:
        if verb == b"PUT":
            copy[first] = second
        else:
            assert verb == b"DELRANGE"
            for key in [key for key in copy if first <= key and (not second or key < second)]:
                del copy[key]
    return copy


def is_silent(wire):
    return not select.select([wire.socket], [], [], 0.3)[0]


def test_pages_at_a_pin_keep_a_copy_right_on_either_node(lab, primary):
    draw, follower = random.Random(1), lab.follower(primary)
    copies = {node: ({}, 0) for node in (primary, follower)}
    for _ in range(30):
        words = []
        for _ in range(draw.choice([1, 5, 300])):
            number, chance = draw.randrange(2000), draw.random()
            if chance < 0.7:
                words += ["PUT", b"%04d" % number, draw.randbytes(draw.choice([0, 100, 100, 5000]))]
            elif chance < 0.99:
                words += ["DEL", b"%04d" % number]
            else:
                words += ["DELRANGE", b"%04d" % number, b"%04d" % (number + 150)]
        follower.wait_version(primary.call("COMMIT", *words))
        node = draw.choice([primary, follower])
        (copy, since), start, pinned = copies[node], b"02", node.call("PIN", 5000)[0]
        wanted = {key: value for key, value in node.contents().items() if b"02" <= key < b"18"}
        primary.put({"1000": str(pinned)})
        while start is not None:
            version, _, operations, start = node.call("AT", pinned, "CHANGES", since, start, "18", "LIMIT", 7)
            assert version == pinned and len(operations) <= 7
            apply(copy, operations)
        assert copy == wanted
        copies[node] = copy, pinned


def test_block_waits_for_its_own_range_and_holds_back_what_follows(lab, primary):
    since = primary.put({f"{prefix}/{number:04}": "x" * 100 for prefix in "abc" for number in range(200)})
    follower = lab.follower(primary)
    follower.wait_version(since)
    request = encode("CHANGES", since, "b/", "b0", "BLOCK", 60_000) + encode("PING")
    wires = [Wire(node.address).send(request) for node in (primary, follower) for _ in range(2)]
    follower.wait_version(primary.put({"a/0000": "far", "c/0199": "away"}))
    version = primary.version()
    nothing = [version, follower.restore_id(), [], None]
    assert Wire(follower.address).call("CHANGES", since, "b/", "b0", "BLOCK", 1500) == nothing
    assert all(is_silent(wire) for wire in wires)
    version = primary.call("COMMIT", "DEL", "b/0100")
    for wire in wires:
        got, _, operations, _ = wire.reply()
        assert got == version and apply({b"b/0099": 1, b"b/0100": 1}, operations) == {b"b/0099": 1}
        assert wire.reply() == "PONG"


def test_a_node_that_is_behind_waits_and_then_times_out(primary):
    wire, ahead = Wire(primary.address), primary.version() + 1
    for options in [], ["BLOCK", 0], ["BLOCK", 50]:
        assert wire.call("CHANGES", ahead, "", "", *options).startswith("TIMEOUT")
    assert wire.call("AT", wire.call("PIN")[0], "CHANGES", ahead, "", "").startswith("TIMEOUT")
    wire.send(encode("CHANGES", ahead, "", "", "BLOCK", 60_000))
    primary.put({"a": "1"})
    assert is_silent(wire)
    primary.put({"a": "2"})
    assert apply({}, wire.reply()[2]) == {b"a": b"2"}


def test_a_version_that_a_restore_dropped_is_abandoned(lab, primary):
    kept = primary.put({"a": "1"})
    lab.run("backup", primary.address, "backup")
    dropped = primary.put({"b": "2"})
    follower = lab.follower(primary)
    follower.wait_version(dropped)
    blocked = Wire(follower.address).send(encode("CHANGES", dropped, "", "", "BLOCK", 600_000))
    primary.stop()
    lab.run_on(primary, "restore", "--from", "backup", "--force")
    primary.start()
    assert blocked.reply().startswith("ABANDONED")
    for node in primary, follower:
        wire = Wire(node.address)
        for options in [], ["BLOCK", 600_000]:
            assert wire.call("CHANGES", dropped, "", "", *options).startswith("ABANDONED")
        # A tree of one leaf cannot tell that nothing was deleted after its last key.
        assert wire.call("CHANGES", kept, "", "")[2] == [[b"DELRANGE", b"a\0", b""]]


def test_it_sees_earlier_commits_and_never_waits_in_a_transaction(primary):
    wire = Wire(primary.address).send(encode("SET", "a", "1") + encode("CHANGES", 1, "a", "a\0"))
    assert wire.reply() == "OK" and wire.reply() == [2, 0, [[b"PUT", b"a", b"1"]], None]
    for words in ["MULTI"], ["CHANGES", 2, "", "", "BLOCK", 600_000], ["READ", "a"]:
        wire.call(*words)
    assert wire.call("EXEC") == [[2, 0, [], None], [2, 0, [b"1"]]]


def test_a_reply_is_capped_in_bytes(primary):
    primary.put({key: bytes(5 << 20) for key in "abc"})
    _, _, operations, start = primary.call("CHANGES", 1, "", "")
    assert (set(apply({}, operations)), start) == ({b"a", b"b"}, b"c")


def test_bad_requests(lab, primary):
    wire = Wire(primary.address)
    for words in [1, ""], ["x", "", ""], [1, "", "", "LIMIT", 0], [1, "", "", "BLOCK"], [1, "k" * 1026, ""]:
        assert wire.call("CHANGES", *words).startswith("ERR"), words
    assert wire.call("CHANGES", 0, "b", "a")[2:] == [[], None]
    empty = lab.follower(primary, source=free_address())
    assert Wire(empty.address).call("CHANGES", 0, "", "").startswith("LOADING")


def test_over_http_the_operations_can_be_committed_elsewhere(lab):
    source, mirror = lab.primary(http=True), lab.primary(name="mirror", http=True)
    since = 0
    for words in ["PUT", "a", "é", "PUT", b"\xfe", b"\xff", "PUT", b"\xff", ""], ["DEL", b"\xfe"]:
        version = source.call("COMMIT", *words)
        response = fetch(source, f"/v1/changes?since={since}&block_ms=60000")
        assert response.headers["Tidemark-Version"] == str(version) and response.json["next"] is None
        fetch(mirror, "/v1/commit", body={"operations": response.json["operations"]})
        assert mirror.contents() == source.contents()
        since = response.json["version"]
    pinned = source.call("PIN")[0]
    source.put({"b": "later"})
    page = fetch(source, f"/v1/changes?since=0&start=b&limit=1&at={pinned}").json
    assert page["operations"] == [{"op": "delrange", "start": "b", "end_base64": "/w=="}]
    assert (page["version"], page["next_base64"]) == (pinned, "/w==")
    for query, status in (
        ("", 400),
        ("since=1&limit=0", 400),
        ("since=99&block_ms=10", 504),
        ("since=1&at=1", 410),
    ):
        assert fetch(source, f"/v1/changes?{query}").status == status, query
