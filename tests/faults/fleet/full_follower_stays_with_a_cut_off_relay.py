"""A follower is in `no_space`, and its relay then loses its link to the primary, which the follower can still
reach.

The operator deletes the data that did not fit. The follower should leave that relay and move to the version
that fits. The disk is a tmpfs in a mount namespace of the script's own, so it needs root. CONTROL=1 kills the
relay instead.
"""
import os
import subprocess
import time

from faults import CONTROL, Link, own_mounts, put, sh

own_mounts()
import atexit
import json

from rig import TMP, Node, finish, until

disk = f"{TMP}/disk"
os.mkdir(disk)
sh("mount", "-t", "tmpfs", "-o", "size=80m", "disk", disk)
atexit.register(subprocess.run, ["umount", "-l", disk])
primary = Node("primary").init().primary("--max-children", 1, "--cache-mb", 64)
link = Link(primary)
relay = Node("relay").follower(link.addr, "--cache-mb", 64)
assert relay.reaches(put(primary, "cargo", 0), 20)
time.sleep(2)
ship = Node("ship")
ship.dir = f"{disk}/ship"
ship.follower(primary.addr, "--cache-mb", 64)
assert until(
    lambda: (s := ship.status())["source"] == relay.addr and s["state"] == "in_step", 20
), ship.status()
for batch in range(25):
    last = primary.call(
        "COMMIT", *[x for i in range(4000) for x in ("PUT", f"k{batch:03}{i:05}", os.urandom(1000))]
    )
assert relay.reaches(last, 30) and until(lambda: ship.status()["state"] == "no_space", 20)
time.sleep(5)
assert ship.status()["source"] == relay.addr

if CONTROL:
    relay.kill()
else:
    link.cut = True
primary.call("COMMIT", "DELRANGE", "k", "l")
fits = put(primary, "cargo", 1)
began = time.time()
moved = ship.reaches(fits, 45)
s = ship.status()
rows = [row["state"] for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"] if row["name"] == "ship"]
finish(
    moved,
    (
        f"after {time.time() - began:.0f} s the follower is {s['state']} at version {s['version']} of {fits},"
        f" with the source {s['source']!r}; the primary lists it as {rows}"
    ),
)
