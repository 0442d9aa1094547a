"""A follower stays `no_space` although what overfilled it is deleted, and the rest fits its disk twice.

A ship with 10 MB on a disk of 64 MB comes back to a primary that has taken a load of 60 MB by mistake, and
fills its disk with that transfer. 12 MB are put at lower keys, and the mistaken load is deleted. The ship
must move to that version, of 22 MB. CONTROL=1 starts the ship only after the delete.
"""
import os
import shutil
import time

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
ship.stop()
load("z", 60)
primary.stop()  # So that the ship gets one delta, as after a long absence.
faults.read(primary.start(), "k")
if not faults.CONTROL:
    ship.start()
    assert until(lambda: ship.status().get("state") == "no_space", 30)
    time.sleep(2)
load("b", 12)
version = primary.call("COMMIT", "DELRANGE", "z", "")
if faults.CONTROL:
    ship.start()
moved = ship.reaches(version, 30)
status = ship.status()
finish(
    moved,
    f"the ship is {status['state']} at version {status['version']} of {version}, with "
    f"{shutil.disk_usage(disk.root).free >> 10} KiB free: {status['state_reason']}",
)
