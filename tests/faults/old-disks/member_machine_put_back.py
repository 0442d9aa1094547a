"""In a group of three, commits are acknowledged while one member is down. One of the two that hold them has
its data and state directories copied back from a backup, and the other is down for a while. No acknowledged
commit may be lost. CONTROL=1 puts back the data directory alone. Needs etcd on PATH.
"""
import time

from faults import CONTROL, copy_out, put, read, start_group
from group_rig import takeover
from rig import Node, finish

members = [Node(name) for name in "abc"]
leader = start_group(members)
a = leader(20)
b, c = (m for m in members if m is not a)
v = put(a, "k", "old")
assert b.reaches(v, 20) and c.reaches(v, 20)
time.sleep(1)
b.stop()
put_back = copy_out(b.dir) if CONTROL else copy_out(b.dir, b.state)
b.start(), time.sleep(2), c.kill()
versions = [put(a, "k", "new") for _ in range(50)]
a.kill(), b.kill()
put_back()
b.start(), c.start()
if first := leader(12):
    print(
        "without",
        a.name,
        first.name,
        "leads, reads",
        read(first, "k"),
        "and commits",
        first.call("COMMIT", "PUT", "other", 1),
    )
a.start(), time.sleep(4)
# The other two have restarted, and the one that was put back has no vote.
print(takeover(c, "--force"))
after = read(leader(30), "k")
print(
    a.name,
    "is",
    a.status().get("state"),
    a.status().get("state_reason"),
    "exit",
    a.proc.poll(),
    "and reads",
    a.call("READ", "k"),
)
finish(
    after[2] == [b"new"],
    (
        f"versions {versions[0]} to {versions[-1]} were acknowledged; with all three back the primary reads"
        f" {after}"
    ),
)
