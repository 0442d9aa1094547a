"""A follower stays `no_space` although the load that it applied until it was full is deleted.

A ship with 10 MB and 43 MB of room follows a mistaken load of 60 MB step by step. 12 MB are put at other
keys, and the load is deleted. The ship has no room to build that version beside its own. It must say so, go
on serving, and move by itself once it is given room. CONTROL=1 leaves out the 12 MB.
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
disk = faults.Disk("disk", 128)
faults.sh("fallocate", "-l", shutil.disk_usage(disk.root).free - (53 << 20), f"{disk.root}/other")
ship = Node("ship", disk.root)
ship.state = f"{TMP}/ship.state"
assert ship.follower(primary.addr).reaches(load("m", 10), 30)
for part in range(60):
    ship.reaches(load(f"z{part:02}", 1), 0.3)
assert until(lambda: ship.status().get("state") == "no_space", 30)
if not faults.CONTROL:
    load("b", 12)
version = primary.call("COMMIT", "DELRANGE", "z", "")
if not faults.CONTROL and not ship.reaches(version, 5):
    status = ship.status()
    assert status["state"] == "no_space" and status["needed_disk_bytes"] > 0, status
    assert ship.call("READ", "m0000000")[2] == primary.call("READ", "m0000000")[2]
    os.remove(f"{disk.root}/other")
moved = ship.reaches(version, 30)
status = ship.status()
finish(
    moved,
    f"the ship is {status['state']} at version {status['version']} of {version}, with "
    f"{shutil.disk_usage(disk.root).free >> 10} KiB free: {status['state_reason']}",
)
