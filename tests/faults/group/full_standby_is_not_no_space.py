"""A member whose disk is full must be in state `no_space`, which the alerts go by. Another program fills a
standby's disk while commits go on. CONTROL=1 fills a follower's instead. Needs etcd on PATH.
"""
import os
import subprocess

from faults import CONTROL, Disk, own_mounts, put, start_group

own_mounts()
from rig import Node, finish, until

members = [Node(name, Disk(f"disk-{name}", 150).root) for name in "abc"]
primary = start_group(members, "--cache-mb", 32)(20)
f = Node("f", Disk("disk-f", 150).root).follower(primary.addr, "--cache-mb", 32)
victim = f if CONTROL else next(m for m in members if m is not primary)
assert victim.reaches(put(primary, "k", "v"), 20)
subprocess.run(
    ["dd", "if=/dev/zero", f"of={os.path.dirname(victim.dir)}/other", "bs=64k"], capture_output=True
)
for i in range(60):
    last = put(primary, f"k{i}", os.urandom(200000))
until(lambda: victim.status()["state"] == "no_space", 15)
s = victim.status()
finish(
    s["state"] == "no_space",
    (
        f"stuck at version {s['version']} of {last} with {s['free_disk_bytes']} bytes free, its state is"
        f" {s['state']}"
    ),
)
