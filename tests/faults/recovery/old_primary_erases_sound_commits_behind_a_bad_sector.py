"""A primary is killed with 50 commits that its follower lacks. One sector of its log is bad, earlier, among
commits that the follower has. The follower is promoted, and the old primary comes back as a follower. Its log
is the only copy of those 50, and is sound there. It must save their records, or refuse and keep the log.
CONTROL=1 has no bad sector.
"""
import os
from pathlib import Path

from command_rig import commit
from faults import CONTROL, promote
from rig import Node, finish

old = Node("old").init().primary()
new = Node("new").follower(old.addr)
for number in range(50):
    version = commit(old, "PUT", f"shared/{number:02}", os.urandom(500))
assert new.reaches(version, 30)
new.stop()
keys = [f"booking/{number:02}".encode() for number in range(50)]
for key in keys:
    commit(old, "PUT", key, os.urandom(500))
old.kill()
if not CONTROL:
    with open(min(Path(old.dir).glob("log.*")), "r+b") as log:
        log.seek(log.read().index(b"shared/20") // 512 * 512), log.write(os.urandom(512))
assert promote(new)[0] == 0
version = commit(new.primary(), "PUT", "later", 1)
os.remove(f"{old.dir}/primary.key")
follows = old.follower(new.addr).reaches(version, 20)
reason = old.status().get("state_reason")
old.stop()
files = [path for path in Path(old.dir).rglob("*") if path.is_file()]
kept = b"".join(path.read_bytes() for path in files)
gone, saved = sum(key not in kept for key in keys), [
    path.name for path in files if path.parent.name == "abandoned"
]
finish(
    not gone,
    f"{gone} of 50 abandoned records are in none of its files; saved: {saved}; it follows:"
    f" {follows} {reason!r}",
)
