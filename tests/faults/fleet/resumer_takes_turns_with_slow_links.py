"""Twelve slow followers and one fast one resume a snapshot of 8 MB values after a restart of the primary,
whose --spool-mb is too small for their next chunks. The fast one should not wait for the others' links.
CONTROL=1 leaves --spool-mb out.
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
depot, *ships = [Node(f"node{i}").follower(primary.addr, *slow) for i in range(13)]
assert until(lambda: all(n.status()["fleet_bytes_received"] > VALUE + 2e6 for n in (depot, *ships)), 60, 0.5)
depot.stop()
primary.stop()
primary.primary("--cache-mb", 64, *([] if CONTROL else ["--spool-mb", 16]))
time.sleep(8)
began = time.time()
depot.follower(primary.addr, "--source", primary.addr, "--cache-mb", 64)
right = until(lambda: depot.status()["state"] == "in_step", 25)
finish(right, f"{depot.status()['fleet_bytes_received'] // 10**6} MB in {time.time() - began:.1f} s")
