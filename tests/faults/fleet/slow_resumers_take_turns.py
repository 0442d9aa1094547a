"""Twelve slow followers resume a snapshot of 8 MB values after a restart of the primary, whose --spool-mb is
too small for their next chunks. Each link should carry data at once. CONTROL=1 leaves --spool-mb out.
"""
import os
import time

from faults import CONTROL, read
from rig import Node, finish, until

VALUE = 8_000_000
primary = Node("primary").init().primary("--cache-mb", 64)
read(primary, "k")
for i in range(16):
    assert primary.call("SET", f"k{i:05}", os.urandom(VALUE)) == b"OK"
slow = ("--source", primary.addr, "--cache-mb", 16, "--max-rate", "500kB")
ships = [Node(f"ship{i}").follower(primary.addr, *slow) for i in range(12)]


def received():
    return [ship.status()["fleet_bytes_received"] for ship in ships]


assert until(lambda: min(received()) > VALUE + 2e6, 60, 0.5)
primary.stop()
primary.primary("--cache-mb", 64, *([] if CONTROL else ["--spool-mb", 16]))
time.sleep(5)
before = received()
time.sleep(8)
gains = sorted((now - then) // 10**6 for now, then in zip(received(), before))
finish(gains[0] >= 2, f"of the 4 MB that each link could carry, they got {gains}")
