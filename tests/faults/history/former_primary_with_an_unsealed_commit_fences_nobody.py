"""A running primary's volume is snapshotted. It acknowledges one more commit, and is killed before it has
sealed that, for which `--seal-interval` makes room. The snapshot is started in its place, and the first
volume comes back as a follower. The first follower that has a lost commit must fence the primary.
CONTROL=1 waits for the seal.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
from command_rig import commit, value
from rig import BIN, TMP, Node, finish, until

disk, first_image = Disk("disk", 100), f"{TMP}/first.img"
primary = Node("primary", disk.root).init().primary("--seal-interval", os.environ.get("SEAL", "5s"))
commit(primary, "PUT", "slot", "new"), commit(primary, "PUT", "slot", "free")
roll_back = disk.snapshot()
lost = commit(primary, "PUT", "slot", "booked")
time.sleep(8 * CONTROL)
if CONTROL:
    commit(primary, "PUT", "other", 0)
primary.kill()

with disk.frozen():
    sh("cp", "--sparse=always", "--remove-destination", disk.image, first_image)
roll_back()
for number in range(5):
    commit(primary if number else primary.primary(), "PUT", "other", number)
assert value(primary, "slot") == b"free"

# On its own machine, the first volume has the same paths.
former = Node("former")
former.dir, former.state = primary.dir, primary.state
mounts = f'mount -o loop {first_image} {disk.root} && rm {primary.dir}/primary.key && exec "$@"'
former.program = ["unshare", "-m", "sh", "-c", mounts, "sh", BIN]
former.follower(primary.addr)
fenced = until(lambda: primary.status()["state"] == "fenced", 25)
finish(
    fenced,
    f"the former primary is {former.status().get('state')},"
    f" and the one without version {lost} is {primary.status()['state']}",
)
