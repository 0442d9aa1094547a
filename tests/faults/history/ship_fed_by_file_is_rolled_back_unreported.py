"""A ship with no link takes a snapshot of its volume, and is then updated by a delta file, as the manual
describes. Clients read the new version. Later the volume is rolled back, and the ship starts with a working
link to the primary, which has run all along.

It is in touch, so it must catch up before it serves, or take a new restore id.
CONTROL=1 lets it have the link for a while before the rollback.
"""
import os
import time

from faults import own_mounts

own_mounts()
from rolled_back_follower import start_and_judge
from faults import CONTROL, Disk, Link, put, read, sh
from rig import BIN, TMP, Node

primary = Node("primary").init().primary()
link, disk = Link(primary), Disk("disk")
ship = Node("ship", disk.root).follower(link.addr, "--max-rate", "1MB")
assert ship.reaches(put(primary, "k", "old"), 20)
time.sleep(3)
link.cut = True
time.sleep(1)
roll_back = disk.snapshot()

for number in range(30):
    put(primary, f"cargo/{number}", os.urandom(100_000))
put(primary, "k", "new")
sh(BIN, "delta", "ticket", f"127.0.0.1:{ship.port}", f"{TMP}/ticket")
sh(BIN, "delta", "make", f"127.0.0.1:{primary.port}", f"{TMP}/ticket", f"{TMP}/delta")
sh(BIN, "delta", "apply", f"127.0.0.1:{ship.port}", f"{TMP}/delta")
link.cut = not CONTROL
time.sleep(10)
before = read(ship, "k")
assert before[2] == [b"new"], before

ship.stop()
roll_back()
ship.args[ship.args.index(link.addr)] = primary.addr
start_and_judge(ship, before)
