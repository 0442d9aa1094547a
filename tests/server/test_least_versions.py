"""A read's epoch, and reads that demand a version and an epoch."""

import pytest

from harness.wire import Wire, encode, fetch

pytestmark = pytest.mark.sanitized

READS = ["READ k", "RANGE a z", "CHANGES 0 a z", "VERSION", "PIN", "GET k", "MGET k", "SCAN 0"]
PATHS = ["keys/k?", "read?key=k&", "range?", "changes?since=0&", "pin?"]


def ask(node, path, version, epoch, timeout_ms=0):
    target = f"/v1/{path}min_version={version}&epoch={epoch.decode()}&timeout_ms={timeout_ms}"
    return fetch(node, target, "POST" if path == "pin?" else "GET")


def commit(node, value):
    wire = Wire(node.address)
    wire.call("SET", "k", value)
    return wire.call("LASTCOMMIT")


def test_a_read_has_the_epoch_of_its_commit_on_every_node(lab):
    primary = lab.primary(http=True)
    follower = lab.follower(primary, http=True)
    first = commit(primary, "1")
    primary.stop()
    primary.start().wait_version(0)
    second = commit(primary, "2")
    assert second[1] != first[1]
    follower.wait_version(second[0])
    for node in primary, follower:
        wire = Wire(node.address)
        assert wire.call("LASTREAD", "EPOCH") is None
        version, restore_id, _ = wire.call("READ", "k")
        assert wire.call("LASTREAD", "EPOCH") == second
        assert wire.call("LASTREAD") == [version, restore_id]
        assert wire.call("LASTREAD", "OTHER") == "ERR syntax error"
        for path in PATHS:
            assert ask(node, path, *first).headers["Tidemark-Epoch"].encode() == second[1]


def test_every_read_refuses_a_later_version_and_another_epoch(lab):
    node = lab.primary(http=True)
    (version, epoch), wire = commit(node, "1"), Wire(node.address)
    other = b"%016x" % (int(epoch, 16) ^ 1 << 40)
    for read in [*READS, f"AT {wire.call('PIN')[0]} READ k"]:
        assert wire.call("ATLEAST", version, epoch, *read.split()) == wire.call(*read.split())
        assert wire.call("ATLEAST", version, other, *read.split()).startswith("ABANDONED")
        assert wire.call("ATLEAST", version + 1, epoch, "BLOCK", 0, *read.split()).startswith("TIMEOUT")
    for path in PATHS:
        statuses = [ask(node, path, *least).status for least in [(version, other), (version + 1, epoch)]]
        assert statuses == [410, 504], path
    for first in ["PING"], ["SET", "k", "2"]:
        for words in ["MULTI"], first, ["ATLEAST", version, other, "READ", "k"]:
            wire.call(*words)
        assert wire.call("EXEC").startswith("ABANDONED")
    for bad in "SET k 3", "ATLEAST 1", "MULTI", "BLOCK 5", "BLOCK x READ k":
        assert wire.call("ATLEAST", version, epoch, *bad.split()).startswith("ERR")
    assert wire.call("GET", "k") == b"1"


def test_a_read_waits_for_its_version_and_holds_back_what_follows(primary, follower):
    version, epoch = commit(primary, "1")
    wire = Wire(follower.address)
    wire.send(encode("ATLEAST", version + 1, epoch, "BLOCK", 60_000, "READ", "k") + encode("PING"))
    commit(primary, "2")
    assert [wire.reply()[2], wire.reply()] == [[b"2"], "PONG"]
