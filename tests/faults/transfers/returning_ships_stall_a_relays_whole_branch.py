"""A relay and a depot below it are in step. Their data has a document of 2.1 kB among every four records, and
every 3 s one commit is too large for a step. 24 ships that missed the data return to that relay together. The
depot's lag must stay under 10 s.
CONTROL=1 makes the documents 1.9 kB.
"""
# Takes minutes
# Needs idle cores
import os
import time

from scale_rig import Load, fill, setting, ship
from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary("--cache-mb", 256)
relay = Node("relay").follower(primary.addr, "--cache-mb", 128)
depot, first = ship("depot", relay.addr, "--cache-mb", 128), put(primary, "first", "1")
slow = ("--cache-mb", 16, "--max-rate", "300kB", "--network-threads", 1)
ships = [ship(f"ship{i}", relay.addr, *slow, wait=0) for i in range(setting("SHIPS", 24))]
for node in ships:
    assert node.reaches(first, 60)
    node.stop()


def pair(i):
    return b"%08d" % i, os.urandom(8).ljust(900 if i % 4 else 1900 if CONTROL else 2100, b".")


def table(turn):
    rows = [word for i in range(5000) for word in ("PUT", f"tariff/{turn}/{i:05}", " " * 1000)]
    return "COMMIT", "DELRANGE", "tariff/", "tariff0", *rows


def worst_lag(seconds):
    return round(max(time.sleep(0.5) or depot.status()["lag_ms"] for _ in range(2 * seconds)) / 1000)


assert depot.reaches(fill(primary, range(800_000), pair), 120)
job = Load(primary, table, 1 / 3)
time.sleep(3)
calm = worst_lag(7)
for node in ships:
    node.start(0)
lags = [worst_lag(5) for _ in range(8)]
finish(max(lags) < 10, f"the depot's lag was {calm} s before, and then each 5 s {lags}")
