"""New keys fill the disks of all three members. As on a single primary, a delete must then be taken, and new
keys after it. SIZES gives the disks in MB, the first primary's first. CONTROL=1 stops before they are full.
"""
import os

from faults import CONTROL, Disk, own_mounts, start_group

own_mounts()
from rig import TMP, Err, Node, finish, until

sizes = [int(size) for size in os.environ.get("SIZES", "100,100,100").split(",")]
members = [Node(name, Disk(f"disk-{name}", size).root) for name, size in zip("abc", sizes)]
for member in members:
    member.state = f"{TMP}/{member.name}.state"
leader = start_group(members, "--cache-mb", 16)
replies = []


def taken(*operations):
    replies[:] = [member.call("COMMIT", *operations, timeout=10) for member in members]
    return any(not isinstance(reply, Err) for reply in replies)


def load(batch):
    keys = range(batch * 200, batch * 200 + 200)
    words = [word for key in keys for word in ("PUT", f"k{key:07}", os.urandom(1000))]
    return until(lambda: taken(*words), 8, 0.2)


batches = 0
while batches < (50 if CONTROL else 10000) and load(batches):
    batches += 1
print(f"after {batches / 5:.0f} MB:", *replies, sep="\n  ")
deleted = until(lambda: taken("DELRANGE", "", f"k{batches * 100:07}"), 15, 0.5)
resumed = deleted and until(lambda: all(load(batch) for batch in range(20)), 30)
for member in members:
    status = member.status()
    print(member.name, status["role"], status["state"], status["free_disk_bytes"], status["state_reason"])
finish(
    resumed,
    f"with {batches / 5:.0f} MB loaded, a delete is {'taken' if deleted else 'refused'}, and new keys are"
    f" {'taken' if resumed else 'refused'}",
)
