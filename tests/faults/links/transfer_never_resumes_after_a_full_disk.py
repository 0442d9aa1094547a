"""A ship's disk is full for a few seconds, during which commits come. It goes out of touch, and is given
room. The primary then takes a document of 5 MB. The ship's link comes back, but drops after every 1 MB.

A transfer goes on from its last byte, so the ship must have the document within 15 contacts.
CONTROL=1 never fills the disk.
"""
from faults import CONTROL, Disk, own_mounts, put

own_mounts()

import os
import time

from thin_link import ThinLink
from pair_rig import fill
from rig import Node, finish, until

disk = Disk("disk")
primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship", disk.root).follower(link.addr, "--source", link.addr)
assert ship.reaches(put(primary, "position", 0), 30)

give_room = (lambda: None) if CONTROL else fill(disk)
for _ in range(200):
    put(primary, "position", os.urandom(100_000))
    if until(lambda: ship.status()["state"] == "no_space", 0.02, 0.02):
        break
assert CONTROL or ship.status()["state"] == "no_space"
for i in range(40):
    put(primary, "position", i)
    time.sleep(0.1)
link.cut()
give_room()
assert until(lambda: ship.status()["state"] == "offline", 30)

version, before = put(primary, "document", os.urandom(5_000_000)), ship.status()["fleet_bytes_received"]
time.sleep(5)
for contacts in range(1, 16):
    if done := link.contact(1_000_000, lambda: ship.status()["version"] >= version):
        break
s = ship.status()
finish(
    done,
    f"after {contacts} contacts and {(s['fleet_bytes_received'] - before) / 1e6:.1f} MB the ship"
    f" {'has' if done else 'lacks'} the document; it has {s['free_disk_bytes'] >> 20} MiB free,"
    " and the primary"
    f" resumed {open(primary.log).read().count('resuming the transfer')} times",
)
