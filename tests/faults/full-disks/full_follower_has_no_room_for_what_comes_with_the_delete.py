"""A follower stays `no_space` although the load that it applied until it was full is deleted.

A ship with 10 MB on a disk of 64 MB follows a mistaken load of 60 MB step by step. 12 MB are put at other
keys, and the load is deleted. The ship must move to that version, of 22 MB. CONTROL=1 leaves out the 12 MB.
"""
import os
import shutil

import faults

faults.own_mounts()

from rig import TMP, Client, Node, finish, until  # noqa: E402


def load(prefix, megabytes):
    client = Client(primary.port)
    for first in range(0, megabytes * 1000, 200):
        keys = (f"{prefix}{i:07}" for i in range(first, first + 200))
        version = client("COMMIT", *[word for key in keys for word in ("PUT", key, os.urandom(1000))])
    return version


primary = Node("primary").init().primary()
disk = faults.Disk("disk", 64)
ship = Node("ship", disk.root)
ship.state = f"{TMP}/ship.state"
assert ship.follower(primary.addr).reaches(load("m", 10), 30)
for part in range(60):
    ship.reaches(load(f"z{part:02}", 1), 0.3)
assert until(lambda: ship.status().get("state") == "no_space", 30)
if not faults.CONTROL:
    load("b", 12)
version = primary.call("COMMIT", "DELRANGE", "z", "")
moved = ship.reaches(version, 30)
status = ship.status()
finish(
    moved,
    f"the ship is {status['state']} at version {status['version']} of {version}, with "
    f"{shutil.disk_usage(disk.root).free >> 10} KiB free: {status['state_reason']}",
)
