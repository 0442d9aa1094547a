"""Random requests get the same bytes from Tidemark as from Redis."""

import random
import threading
import time
from contextlib import contextmanager

import pytest

from harness import wait_until
from harness.redis_server import redis_server
from harness.wire import Wire, encode

pytestmark = pytest.mark.sanitized

KEYS = [b"a", b"ab", b"abc", b"b", b"b*", b"b]", b"c-a", b"c\\", b"\0", b"n", b"n\xff"]
NUMBERS = [0, 1, -1, 7, -30, 2**63 - 1, -(2**63), 2**63, "007", "+1", "-0", " 1", "1.5", ""]
VALUES = [*NUMBERS, "text", b"\r\n\0", "large" * 1900]
INDEXES = [0, 1, 2, 5, -1, -2, -5, 4000, 9000, -9000, -20_000, 2**63 - 1, "x"]
NO_MAJORITY = (b"-TIMEOUT", b"-LOADING", b"-READONLY")


class Interrupted(Exception):
    """A member was silent for too long, as on a starved machine, so a write may or may not have happened."""


def draw_pattern(draw):
    return b"".join(
        draw.choices([b"*", b"*", b"?", b"[", b"]", b"^", b"a-c", b"\\", *KEYS[:9]], k=draw.randint(0, 5))
    )


def draw_request(draw):
    key, value = draw.choice(KEYS), draw.choice(VALUES)
    keys = draw.choices(KEYS, k=draw.randint(1, 3))
    return draw.choice(
        [
            [draw.choice(["GET", "get", "STRLEN", "TYPE", "TTL", "PTTL", "GETDEL", "INCR", "DECR"]), key],
            [draw.choice(["MGET", "EXISTS", "DEL", "UNLINK"]), *keys],
            [draw.choice(["SETNX", "GETSET", "APPEND"]), key, value],
            [draw.choice(["INCRBY", "DECRBY"]), key, draw.choice(NUMBERS)],
            [
                draw.choice(["MSET", "MSETNX"]),
                *(word for each in keys for word in (each, draw.choice(VALUES))),
            ],
            ["SET", key, value, *draw.sample(["NX", "xx", "GET", "KEEPTTL", "NO"], draw.randint(0, 2))],
            ["GETRANGE", key, *draw.choices(INDEXES, k=2)],
            ["KEYS", draw_pattern(draw)],
            [
                "SCAN",
                *draw.choice(
                    [[0, "COUNT", 99, "MATCH", draw_pattern(draw)], ["x"], [0, "COUNT", 0], [0, "TYPE"]]
                ),
            ],
        ]
    )


def raw_reply(wire):
    """With its framing, which tells one nil from another."""
    line = wire.input.readline()
    if line[:1] == b"*":
        return [line, *(raw_reply(wire) for _ in range(int(line[1:])))]
    return line + wire.input.read(int(line[1:]) + 2) if line[:1] == b"$" and line != b"$-1\r\n" else line


def in_key_order(request, reply):
    if request[0] == "KEYS" and isinstance(reply, list):
        return sorted(reply)
    return [*reply[:2], sorted(reply[2])] if request[0] == "SCAN" and isinstance(reply, list) else reply


class Client:
    def __init__(self, addresses, protocol):
        self.wires = [Wire(address) for address in addresses]
        self.queued = None
        for wire in self.wires:
            wire.call("HELLO", protocol)

    def draw_step(self, draw):
        """A request, and for EXEC those that it runs."""
        chance = draw.random()
        if self.queued is not None and chance < 0.25:
            queued, self.queued = self.queued, None
            return ["EXEC" if chance > 0.02 else "DISCARD"], queued
        if self.queued is None and chance < 0.15:
            self.queued = []
            return ["MULTI"], []
        if self.queued is None and chance < 0.25:
            return ["WATCH", *draw.sample(KEYS, draw.randint(1, 2))], []
        request = ["UNWATCH"] if chance > 0.98 else draw_request(draw)
        if self.queued is not None:
            self.queued.append(request)
        return request, []

    def compare(self, steps):
        for wire in self.wires:
            wire.send(b"".join(encode(*request) for request, _ in steps))
        answers = [[in_key_order(request, raw_reply(wire)) for wire in self.wires] for request, _ in steps]
        for (request, queued), replies in zip(steps, answers):
            if isinstance(replies[0], bytes) and replies[0].startswith(NO_MAJORITY):
                raise Interrupted(request, replies[0])
            if queued and all(isinstance(reply, list) for reply in replies):
                replies = [[reply[0], *map(in_key_order, queued, reply[1:])] for reply in replies]
            assert replies[0] == replies[1], (request, queued)


def compare_with_redis(lab, node, seed, rounds):
    draw = random.Random(seed)
    with redis_server(lab.directory) as address:
        clients = [Client([node.address, address], protocol) for protocol in (2, 2, 3)]
        for _ in range(rounds):
            client = draw.choice(clients)
            client.compare([client.draw_step(draw) for _ in range(draw.choice([1, 1, 3, 25]))])
        values = Wire(address).call("MGET", *KEYS)
    return {key: value for key, value in zip(KEYS, values) if value is not None}


def test_a_primary_and_the_replay_of_its_log(lab, primary, follower):
    expected = compare_with_redis(lab, primary, 1, 1500)
    primary.kill()
    primary.start()
    follower.wait_version(primary.put({"last": "1"}))
    assert primary.contents() == follower.contents() == expected | {b"last": b"1"}
    assert follower.info()["snapshots_applied"] == "1"


@contextmanager
def timing_status(node):
    """Gives the seconds between the node's answers, as they come."""
    gaps, done = [], threading.Event()

    def ask():
        last = time.monotonic()
        while not done.is_set():
            time.sleep(0.02)
            node.status()
            gaps.append(time.monotonic() - last)
            last += gaps[-1]

    thread = threading.Thread(target=ask)
    thread.start()
    try:
        yield gaps
    finally:
        done.set()
        thread.join()


def test_a_pair_and_its_standby(lab):
    pair = lab.pair()
    for tries_left in (2, 1, 0):
        try:
            with timing_status(pair.standbys()[0]) as gaps:
                expected = compare_with_redis(lab, pair.primary(), 2, 600)
            break
        except Interrupted:
            assert max(gaps) > 0.6, "the pair lost its majority, though the standby never stalled"
            assert tries_left
            wait_until(lambda: isinstance(Wire(pair.primary().address).call("DEL", *KEYS), int))
    (standby,) = pair.standbys()
    standby.wait_version(pair.primary().version())
    assert standby.contents() == expected
