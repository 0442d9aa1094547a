"""One value rots on a single primary before any follower has it, after the log has let go of it. With no
operator, followers must still get later commits of other keys, and may answer CORRUPT for that one. One of
the two followers here has a slice that does not even hold the key.
CONTROL=1 leaves the value sound.
"""
# Known issue: lost-page
import os

from command_rig import commit, value
from ship_rig import follow, issue, set_slice
from faults import CONTROL, read
from rig import Node, finish, until

primary = Node("primary").init().primary()
set_slice(primary, "aurora", "cargo/")
ship = follow(Node("ship"), primary.addr, issue(primary, "aurora", "aurora"), "--source", primary.addr)
followers = [Node("whole").follower(primary.addr), ship]
version = commit(primary, "PUT", "cargo/1", "old")
for each in followers:
    assert each.reaches(version, 30)
    each.stop()
scan = os.urandom(50_000)
commit(primary, "PUT", "scan", scan)
for _ in range(40):
    commit(primary, "PUT", "filler", os.urandom(1 << 20))
primary.stop()
if not CONTROL:
    with open(f"{primary.dir}/data", "r+b") as data:
        data.seek(data.read().rindex(scan[20_000:20_100]))
        data.write(bytes(200))
read(primary.start(), "cargo/1")
for each in followers:
    each.start()
commit(primary, "PUT", "cargo/1", "new")
moved = until(lambda: all(value(each, "cargo/1") == b"new" for each in followers), 45)
lost = value(followers[0], "scan")
finish(
    moved and (lost == scan or str(lost).startswith("CORRUPT")),
    f"a sound key reads { {each.name: value(each, 'cargo/1') for each in followers} } after 45 s at most",
)
