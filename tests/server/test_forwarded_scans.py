"""One token's scans take only a share of the primary.

These run without sanitizers. ThreadSanitizer makes a scan forty times as slow, so a hundred of them outlast
the 20 s that a forwarded request has. Scans that are short enough for it never queue.
"""

import select

import pytest

from harness import wait_until
from harness.forwarding import SLOW, writer
from harness.wire import Wire, encode

SLOW_SCAN = "KEYS", "*x?y*"


@pytest.fixture
def scanners(lab, primary):
    """A follower of many long keys, and 100 connections to it."""
    for start in range(0, 40_000, 10_000):
        primary.put({f"{number}{'x' * 100}": "" for number in range(start, start + 10_000)})
    depot = writer(lab, primary, *SLOW)
    return depot, [Wire(depot.address) for _ in range(100)]


def test_a_tokens_scans_do_not_queue_ahead_of_other_clients(primary, scanners):
    own, (_, wires) = Wire(primary.address), scanners
    for wire in wires:
        wire.send(encode("LATEST", *SLOW_SCAN))
    wait_until(lambda: int(primary.info()["clients_pooled_reads"]) >= 100)
    assert own.call(*SLOW_SCAN) == []
    assert len(select.select([wire.socket for wire in wires], [], [], 0)[0]) < 70
    assert all(wire.reply() == [] for wire in wires)


def test_a_tokens_transactions_that_scan_do_not_queue_ahead_of_other_commits(primary, scanners):
    own, (depot, wires) = Wire(primary.address), scanners
    for wire in wires:
        wire.send(encode("MULTI") + encode("INCR", "n") + encode(*SLOW_SCAN) + encode("EXEC"))
    wait_until(lambda: int(depot.info()["clients_forwarded"]) == 100)
    assert own.call("INCRBY", "n", 0) < 70
    assert sorted([wire.reply() for _ in range(4)][-1][0] for wire in wires) == list(range(1, 101))
