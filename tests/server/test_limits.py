"""Limits on connections, sizes, memory and time."""

import contextlib
import os
import resource
import select
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from harness.wire import Wire, encode, fetch

MIB = 1 << 20
WEEK_MS = 7 * 24 * 3600 * 1000


@contextlib.contextmanager
def commits_held(node):
    """Stops the node's syncs. That takes one connection, whose commit the others wait behind."""
    hold = ["strace", "-fo/dev/null", "-einject=fdatasync:delay_enter=600s", f"-p{node.process.pid}"]
    with subprocess.Popen(hold, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            first = Wire(node.address).send(encode("SET", "first", "1"))
            assert not select.select([first.socket], [], [], 1)[0]
            yield
            assert not select.select([first.socket], [], [], 0)[0]
        finally:
            tracer.kill()
    assert first.reply() == "OK"


def connected(node):
    return int(node.info()["clients_connected"])


def peak_memory(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


def test_the_largest_key_value_and_commit_are_taken(primary):
    wire, key, value = Wire(primary.address), b"k" * 1024, os.urandom(16 * MIB)
    assert wire.call("SET", key, value) == "OK"
    assert wire.call("READ", key)[2] == [value]
    full = [word for key in "abcd" for word in (key, value[1:])]
    assert "64 MiB" in wire.call("MSET", *full, "e", "")
    assert wire.call("MSET", *full) == "OK"
    assert "fewer keys" in wire.call("READ", *"abcdabcda")


@pytest.mark.sanitized
def test_an_oversized_value_is_refused_before_it_is_sent(primary):
    wire, request = Wire(primary.address), encode("SET", "a", b"x" * (16 * MIB + 1))
    assert "too large" in wire.send(request[:100]).reply()
    assert wire.send(request[100:]).call("READ", "a")[2] == [None]


def test_a_request_may_take_128_mib_on_the_wire(primary):
    def request(size):
        # No commit may be this large, but CONFIG GET takes any names.
        words = ["CONFIG", "GET", *[bytes(15 * MIB)] * 8]
        framed = len(encode(*words, bytes(MIB))) - MIB
        return encode(*words, bytes(size - framed))

    wire = Wire(primary.address)
    assert wire.send(request(128 * MIB)).reply() == []
    assert wire.send(request(128 * MIB + 1)).reply().startswith("ERR the request is too large")
    assert wire.call("PING") == "PONG"


def test_a_request_may_have_4194304_arguments(primary):
    primary.put({"a": "1"})
    wire, most = Wire(primary.address), 4_194_304
    assert wire.send(b"*%d\r\n$6\r\nEXISTS\r\n" % most + b"$1\r\na\r\n" * (most - 1)).reply() == most - 1
    assert wire.send(b"*%d\r\n" % (most + 1)).reply().startswith("ERR")
    assert wire.rest() == b""


def test_a_reply_may_take_128_mib(primary):
    wire, value = Wire(primary.address), bytes(16 * MIB - 1024)
    primary.put({"a": value, "b": bytes(8 * 1024 + 1)})
    assert wire.call("READ", *"a" * 8)[2].count(value) == 8
    assert wire.call("READ", *"a" * 8, "b")[:3] == "ERR"
    assert wire.call("PING") == "PONG"


@pytest.mark.sanitized
def test_waits_and_pins_may_last_a_week(lab):
    node = lab.primary(http=True)
    wire, version = Wire(node.address), node.put({"a": "1"})
    for request in [["WAITVERSION", version], ["PIN"], ["AT", version, "PIN"]]:
        assert wire.call(*request, WEEK_MS)[0] == version, request
        assert wire.call(*request, WEEK_MS + 1)[:3] == "ERR", request
    for method, path in [
        ("GET", f"/v1/keys/a?min_version={version}&timeout_ms="),
        ("POST", "/v1/pin?ttl_ms="),
    ]:
        assert fetch(node, f"{path}{WEEK_MS}", method).status == 200, path
        assert fetch(node, f"{path}{WEEK_MS + 1}", method).status == 400, path


def test_exactly_the_stated_number_of_ids_is_kept_across_a_kill(primary):
    since = primary.version()

    def commit(name):
        return Wire(primary.address).call("COMMIT", "ID", name, "SINCE", since, "PUT", "a", name)

    dropped, oldest = commit("dropped"), commit("oldest")
    wire, others = Wire(primary.address), range(13_600_000 - 1)
    for start in others[::10_000]:
        batch = others[start : start + 10_000]
        wire.send(b"".join(b"COMMIT ID %d SINCE %d PUT a later\r\n" % (number, oldest) for number in batch))
        assert all(wire.input.readline().startswith(b":") for _ in batch)
    for _ in range(2):
        assert commit("oldest") == oldest > dropped
        assert commit("dropped").startswith("UNKNOWN") and primary.read("a") == b"later"
        primary.kill()
        primary.start()


@pytest.mark.sanitized
def test_connections_past_the_limit_are_told_so(lab):
    node = lab.primary("--max-connections", 4, http=True)
    wait_until(lambda: connected(node) == 1)
    held = [Wire(node.address) for _ in range(3)]
    assert [wire.call("PING") for wire in held] == ["PONG"] * 3
    assert fetch(node, "/v1/status").status == 503
    crowd = [Wire(node.address) for _ in range(100)]
    assert all("max number of clients" in wire.reply() for wire in crowd)
    for wire in held + crowd:
        wire.close()
    wait_until(lambda: connected(node) == 1)
    assert Wire(node.address).call("PING") == "PONG"


def test_clients_cannot_use_up_the_open_files(lab):
    node = lab.primary(start=False)
    node.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200)))
    node.put({"a": "1"})
    crowd = [Wire(node.address) for _ in range(300)]
    assert "max number of clients" in crowd[-1].reply()
    node.put({"b": b"x" * (16 * MIB)})  # needs a new log file


@pytest.mark.sanitized
def test_stalled_and_idle_peers_are_closed(lab):
    node = lab.primary("--stall-timeout", "500ms", "--idle-timeout", "2s", http=True)
    idle, stalled = Wire(node.address), Wire(node.address).send(b"*2\r\n$4\r\nREAD\r\n$5\r\nab")
    idle_http, in_transaction = Wire(node.http_address), Wire(node.address)
    assert in_transaction.call("MULTI") == "OK" and in_transaction.call("SET", "a", "1") == "QUEUED"
    waiting = Wire(node.address).send(encode("WAITVERSION", 1 << 40, 2500))
    stalled_http = Wire(node.http_address).send(b"GET /healthz HTTP/1.1\r\nHo")
    assert stalled.rest().startswith(b"-TIMEOUT the request stalled")
    assert stalled_http.rest().startswith(b"HTTP/1.1 408")
    # Either would take any word for the reply to its next request.
    assert idle.rest() == b"" and idle_http.rest() == b""
    assert in_transaction.rest() == b""
    assert "connection" not in waiting.reply() and waiting.call("PING") == "PONG"


@pytest.mark.sanitized
def test_a_trickle_does_not_keep_a_request_open(lab):
    wire = Wire(lab.primary("--stall-timeout", "300ms").address).send(b"*1\r\n$100\r\n")
    with contextlib.suppress(ConnectionError):
        for _ in range(30):
            time.sleep(0.05)
            wire.send(b"x")
    assert wire.reply().startswith("TIMEOUT")


@pytest.mark.sanitized
def test_a_peer_that_does_not_read_is_closed(lab):
    node = lab.primary("--stall-timeout", "500ms")
    node.put({"a": b"x" * 100_000})
    deaf = Wire(node.address)
    deaf.call("PING")
    deaf.send(encode("READ", "a") * 2000)
    wait_until(lambda: connected(node) == 1 and node.info()["clients_buffered_bytes"] == "0")


def test_a_whole_pipeline_can_be_sent_before_any_reply_is_read(primary):
    word = b"w" * 1000
    wire = Wire(primary.address).send(encode("ECHO", word) * 40_000)
    assert all(wire.reply() == word for _ in range(40_000))


def test_a_pipeline_past_the_budget_gets_its_replies_and_the_reason(lab):
    node = lab.primary("--max-buffer-mb", 8, "--stall-timeout", "2s")
    word = b"w" * 1000
    wire, answered = Wire(node.address).send(encode("ECHO", word) * 100_000), 0
    while (reply := wire.reply()) == word:
        answered += 1
    assert answered > 0 and reply.startswith("NOSPACE a pipeline")
    assert wire.rest() == b""


@pytest.mark.sanitized
def test_a_client_that_has_shut_its_sending_side_gets_its_commits_replies(lab):
    node = lab.primary("--stall-timeout", "1s")
    with commits_held(node):
        wire = Wire(node.address).send(encode("SET", "a", "1") * 100)
        wire.socket.shutdown(socket.SHUT_WR)
        time.sleep(3)
    assert wire.rest() == b"+OK\r\n" * 100


def test_greedy_clients_are_refused_within_the_memory_cap(lab):
    node = lab.primary("--max-buffer-mb", 48, "--cache-mb", 32, "--network-threads", 4, http=True)
    node.put({"small": "1", "large": b"x" * (2 * MIB)})
    before = peak_memory(node)
    unfinished = encode("SET", "a", b"x" * (15 * MIB))[:-10]
    post = b"POST /v1/commit HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 100000000\r\n\r\n"

    deaf = [Wire(node.address).send(encode("READ", "large") * 100) for _ in range(200)]
    with ThreadPoolExecutor(40) as pool:
        hoarders = [pool.submit(Wire(node.address).send, unfinished) for _ in range(40)]
        assert node.read("small") == b"1" and node.put({"small": "2"})
    assert hoarders[-1].result().reply().startswith("NOSPACE")
    assert Wire(node.http_address).send(post).rest().startswith(b"HTTP/1.1 504")
    # Unchecked, they would hold 600 MiB of requests and 40 GB of replies.
    assert peak_memory(node) - before < 200 * MIB

    for wire in deaf + [hoarder.result() for hoarder in hoarders]:
        wire.close()
    wait_until(lambda: connected(node) == 1)
    assert node.put({"a": b"x" * (15 * MIB)})


def test_a_commit_that_is_refused_unread_may_have_been_made_before(lab):
    node = lab.primary("--max-buffer-mb", 8)
    put = "PUT", "a", b"x" * (15 * MIB)
    assert Wire(node.address).call("COMMIT", *put).startswith("NOSPACE")
    assert Wire(node.address).call("commit", "id", "x", "since", 1, *put).startswith("TIMEOUT")
    wire = Wire(node.address)
    assert wire.call("MULTI") == "OK" and wire.call("SET", *put[1:]).startswith("TIMEOUT")


@pytest.mark.parametrize("place, code", [(None, "NOSPACE"), (0, "TIMEOUT"), (3000, "TIMEOUT")])
def test_a_transaction_that_outgrows_the_buffers_is_in_doubt_only_with_an_id(lab, place, code):
    node = lab.primary("--max-buffer-mb", 8)
    requests = [("SET", f"k{n}", "x" * 4000) for n in range(3000)]
    if place is not None:
        requests.insert(place, ("COMMIT", "ID", "x", "SINCE", 1, "PUT", "a", "1"))
    wire = Wire(node.address)
    assert wire.call("MULTI") == "OK"
    assert all(wire.call(*request) == "QUEUED" for request in requests)
    assert wire.call("EXEC").startswith(code)
    assert wire.call("DEL", "k0", "a") == 0


def test_large_commits_wait_their_turn_for_memory(lab):
    node = lab.primary("--max-buffer-mb", 16)
    with ThreadPoolExecutor(12) as pool:
        replies = pool.map(lambda key: Wire(node.address).call("SET", key, b"x" * (2 * MIB)), range(12))
    assert list(replies) == ["OK"] * 12


@pytest.mark.sanitized
def test_clients_that_gave_up_waiting_free_their_connections(lab):
    node = lab.primary("--stall-timeout", "500ms")
    with commits_held(node):
        for request in [encode("WAITVERSION", 1 << 40, 600_000), encode("SET", "a", "1")]:
            wire = Wire(node.address)
            wire.call("PING")
            wire.send(request + encode("READ", "a")).close()
        wait_until(lambda: connected(node) == 2)
