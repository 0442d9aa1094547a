"""A follower has a healthy link throughout. Its volume has a snapshot from a quiet time. One batch is then
committed and read there, and the machine goes down at once and comes back from the snapshot.

It is in touch, so it must catch up before it serves, or take a new restore id. CONTROL=1 lets it run for 5 s
more before it goes down.
"""
import json
import os
import time

from faults import own_mounts

own_mounts()
from rolled_back_follower import start_and_judge
from faults import CONTROL, Disk, put, read
from rig import Node

primary = Node("primary").init().primary()
disk = Disk("disk")
depot = Node("depot", disk.root).follower(primary.addr, "--max-rate", "1MB")
# It reports once a second, so now and then a report gets in before it goes down.
for attempt in range(4):
    assert depot.reaches(put(primary, "k", "old"), 20)
    time.sleep(3)
    roll_back = disk.snapshot()
    version = primary.call("COMMIT", "PUT", "scan", os.urandom(1_500_000), "PUT", "k", "new")
    assert isinstance(depot.call("WAITVERSION", version, 20_000), list)
    before = read(depot, "k")
    time.sleep(5 * CONTROL)
    depot.kill()
    if (
        CONTROL
        or attempt == 3
        or json.loads(primary.call("STATUS", "FLEET"))["fleet"][0]["version"] < version
    ):
        break
    depot.start()
roll_back()
start_and_judge(depot, before)
