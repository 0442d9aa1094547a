"""The client protocol, on the wire."""

import socket
import time

import pytest

from harness import free_address
from harness.wire import Refusal, Wire, encode

pytestmark = pytest.mark.sanitized
MIB = 1 << 20


@pytest.fixture
def wire(primary):
    return Wire(primary.address)


def test_a_commit_is_all_or_nothing(wire):
    first = wire.call("COMMIT", "PUT", "a", "1", "put", b"\0\r\n\xff", b"", "IF", "a", "1")
    assert wire.call("READ", "a", b"\0\r\n\xff", "absent") == [first, 0, [b"1", b"", None]]
    assert wire.call("COMMIT", "PUT", "b", "2", "IFABSENT", "a").startswith("CONFLICT")
    assert wire.call("COMMIT", "PUT", "b", "2", "PUT", "", "x").startswith("ERR")
    assert wire.call("READ", "b") == [first, 0, [None]]
    version, restore_id, time_ms = wire.call("VERSION")
    assert (version, restore_id) == (first, 0) and abs(time_ms / 1000 - time.time()) < 600


def test_a_repeated_id_changes_nothing(wire):
    first = wire.call("COMMIT", "ID", "once", "SINCE", 1, "PUT", "a", "1")
    wire.call("SET", "a", "2")
    assert wire.call("COMMIT", "ID", "once", "SINCE", 1, "PUT", "a", "1") == first
    assert wire.call("READ", "a")[2] == [b"2"]


def test_redis_writes(wire):
    assert wire.call("SET", "a", "1") == wire.call("MSET", "b", "2", "c", "3") == "OK"
    assert wire.call("DEL", "a", "a", "absent", "b") == 2
    assert wire.call("RANGE", "", "")[2] == [b"c", b"3"]


def test_ranges(wire):
    wire.call("MSET", *(word for number in range(1500) for word in (f"k{number:04}", number)))
    assert wire.call("RANGE", "k0001", "k0003")[2:] == [[b"k0001", b"1", b"k0002", b"2"], 0]
    assert wire.call("RANGE", "k0001", "k0003", "LIMIT", 2)[3] == 0
    assert wire.call("RANGE", "k0001", "k0003", "rev", "limit", 1)[2:] == [[b"k0002", b"2"], 1]
    assert wire.call("RANGE", "", "", "REV", "LIMIT", 1)[2] == [b"k1499", b"1499"]
    assert wire.call("RANGE", "z", "a")[2:] == wire.call("RANGE", "z", "a", "REV")[2:] == [[], 0]
    _, _, flat, more = wire.call("RANGE", "", "")
    assert (len(flat), more) == (2000, 1)
    wire.call("COMMIT", "DELRANGE", "k0001", "")
    assert wire.call("RANGE", "", "")[2:] == [[b"k0000", b"0"], 0]


def test_a_range_is_capped_in_bytes_but_always_advances(wire):
    for key in "abc":
        wire.call("SET", key, key.encode() * (9 * MIB))
    assert wire.call("RANGE", "", "")[2:] == [[b"a", b"a" * (9 * MIB)], 1]


def test_bad_requests_get_an_error_and_keep_the_connection(wire):
    for request in [
        ["NOSUCH"],
        [b"\xff\r\n+OK"],
        ["READ"],
        ["READ", ""],
        ["READ", "a", "k" * 1025],
        ["COMMIT", "ID", "x"],
        ["COMMIT", "PUT", "a"],
        ["COMMIT", "INCR", "a"],
        ["SET", "a", "1", "EX", "5"],
        ["MSET", "a", "1", "b"],
        ["RANGE", "", "", "LIMIT"],
        ["RANGE", "", "", "LIMIT", "-1"],
        ["WAITVERSION", "x", "1"],
        ["PIN", "0"],
        ["AT", "1", "SET", "a", "1"],
        ["SELECT", "1"],
        ["EXEC"],
        ["NEXT"],
        ["DELTA", "FINISH"],
    ]:
        reply = wire.call(*request)
        assert isinstance(reply, Refusal) and reply.startswith("ERR "), request
    assert wire.call("RANGE", "", "")[2] == []


def test_settings_that_would_have_no_effect_are_refused(wire):
    for request in [
        "CLIENT TRACKING ON",
        "client reply off",
        "CLIENT REPLY SKIP",
        "CONFIG SET appendonly no",
    ]:
        assert wire.call(*request.split())[:3] == "ERR", request
    assert wire.call("CLIENT", "SETNAME", "depot") == "OK"
    assert wire.call("CONFIG", "GET", "appendonly") == []


@pytest.mark.parametrize(
    "garbage", [b"*2\r\n:1\r\n", b"*1\r\n$99999999999\r\n", b"*99999999\r\n", b"x" * 70000], ids=len
)
def test_a_malformed_stream_ends_after_the_replies_owed(primary, wire, garbage):
    wire.send(encode("SET", "before", "1") + garbage + b"\r\n" + encode("SET", "after", "1"))
    assert wire.reply() == "OK"
    assert wire.reply().startswith("ERR Protocol error")
    assert wire.rest() == b""
    assert primary.contents() == {b"before": b"1"}


def test_inline_commands_and_a_half_closed_connection(wire):
    wire.send(b'\r\nset greeting "hello\\x20you"\n\nREAD greeting\r\nREAD unfinis')
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.reply() == "OK" and wire.reply()[2] == [b"hello you"]
    assert wire.rest() == b""


def test_resp3_changes_nil(wire):
    assert wire.call("HELLO", 4).startswith("NOPROTO")
    assert wire.call("HELLO", 3)[b"proto"] == 3
    assert wire.send(encode("READ", "absent") + b"QUIT\r\n").rest().endswith(b"*1\r\n_\r\n+OK\r\n")


def test_a_transaction_of_writes_is_one_commit(wire):
    before = wire.call("COMMIT", "PUT", "a", "1")
    assert wire.call("MULTI") == "OK"
    for request in [["COMMIT", "DEL", "absent"], ["SET", "b", "2"], ["PING"], ["DEL", "a", "b", "c"]]:
        assert wire.call(*request) == "QUEUED"
    assert wire.call("EXEC") == [before + 1, "OK", "PONG", 2]
    assert wire.call("VERSION")[0] == before + 1


@pytest.mark.parametrize(
    "spoiler",
    [["NOSUCH"], ["READ", "a"], ["SET", "", "1"], ["COMMIT", "ID", "2", "SINCE", 1, "DEL", "x"], ["INFO"]],
)
def test_a_transaction_with_a_bad_request_does_nothing(wire, spoiler):
    wire.call("MULTI")
    wire.call("COMMIT", "ID", "1", "SINCE", 1, "PUT", "a", "1")
    assert wire.call(*spoiler).startswith("ERR")
    wire.call("SET", "b", "1")
    assert wire.call("EXEC").startswith("EXECABORT")
    assert wire.call("RANGE", "", "")[2] == []


@pytest.mark.parametrize(
    "spoiler",
    ["RANGE a b UP", "RANGE a b LIMIT x", "CHANGES x a b", "AT x READ a", "AT 1 READ", "AT 1 PIN x"],
)
def test_a_badly_worded_read_is_refused_when_it_is_queued(wire, spoiler):
    wire.call("MULTI")
    assert wire.call(*spoiler.split()).startswith("ERR")
    assert wire.call("EXEC").startswith("EXECABORT")


def test_a_transaction_of_reads_sees_one_version(primary, wire):
    wire.call("MULTI")
    wire.call("READ", "a")
    version = primary.put({"a": "1"})
    wire.call("READ", *["a"] * 1000)
    assert wire.call("EXEC") == [[version, 0, [b"1"]], [version, 0, [b"1"] * 1000]]


def test_a_pin_outlives_its_connection(primary, wire):
    version = primary.put({"a": "old"})
    assert wire.call("PIN")[:2] == [version, 0]
    wire.close()
    newer = primary.put({"a": "new"})
    wire = Wire(primary.address)
    assert wire.call("AT", version, "READ", "a") == [version, 0, [b"old"]]
    assert wire.call("AT", version, "RANGE", "", "") == [version, 0, [b"a", b"old"], 0]
    assert wire.call("AT", version, "PIN", 1000)[0] == version
    assert wire.call("AT", newer + 1, "READ", "a").startswith("EXPIRED")
    assert wire.call("AT", newer + 1, "PIN").startswith("EXPIRED")


def test_a_follower_reads_waits_and_refuses_writes(primary, follower):
    wire = Wire(follower.address)
    awaited = primary.version() + 1
    assert wire.call("WAITVERSION", awaited, 0).startswith("TIMEOUT")
    wire.send(encode("WAITVERSION", awaited, 60000) + encode("READ", "a"))
    time.sleep(1.2)  # past the first renewal of the wait
    primary.put({"a": "1"})
    assert wire.reply()[0] == awaited and wire.reply() == [awaited, follower.restore_id(), [b"1"]]
    assert wire.call("SET", "a", "2").startswith("READONLY")


def test_a_loading_follower_still_answers_info(lab, primary):
    node = lab.follower(primary, source=free_address())
    assert Wire(node.address).call("READ", "a").startswith("LOADING")
    info = node.info()
    assert (info["role"], info["state"]) == ("follower", "loading") and "loading" not in info
    promised = """name state_reason database_id version restore_id sealed_version root_hash lag_ms
        last_contact_ms free_disk_bytes transfer_permille deltas_applied snapshots_applied transfers_refused
        blind_steps blind_deltas
        fleet_bytes_received fleet_bytes_sent"""
    assert set(promised.split()) <= set(info)


def test_bad_operator_requests_end_in_an_error(primary, follower):
    for node in (primary, follower):
        wire = Wire(node.address)
        for request in [["DELTA", "MAKE", "junk"], ["TOKEN", "ISSUE", b"\xff"], ["TOKEN", "REVOKE", ""]]:
            assert isinstance(wire.call(*request), Refusal), request
        wire.send(encode("DELTA", "BEGIN") + encode("DELTA", "WRITE", "junk") + encode("DELTA", "FINISH"))
        assert isinstance([wire.reply() for _ in range(3)][-1], Refusal)
        assert wire.call("PING") == "PONG"


def test_a_backup_can_be_abandoned_at_any_point(primary):
    primary.put({str(number): b"x" * 100_000 for number in range(50)})
    for pieces in range(4):
        Wire(primary.address).send(encode("BACKUP") + encode("NEXT") * pieces).close()
    wire = Wire(primary.address)
    assert wire.call("BACKUP") == primary.version()
    while not wire.call("NEXT")[2]:
        pass
    assert wire.call("NEXT").startswith("ERR")


def test_reads_of_pages_outside_the_cache(lab):
    node = lab.primary("--cache-mb", 1)
    pairs = {b"%05d" % number: b"%d" % number * 200 for number in range(5000)}
    node.put(pairs)
    node.stop()
    wire = Wire(node.start().address).send(b"".join(encode("READ", key) for key in pairs))
    assert [wire.reply()[2][0] for _ in pairs] == list(pairs.values())
    assert node.contents() == pairs
