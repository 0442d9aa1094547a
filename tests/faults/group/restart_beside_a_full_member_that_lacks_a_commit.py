"""Another program fills a standby's disk, and goes on taking whatever comes free. It then misses one
commit, and members restart: the other standby of three, or either or both of a pair. Three must commit again,
and a pair answer reads. Needs `unshare -m`. CONTROL=1 fills no disk.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
from full_member import FullStandby
from rig import finish, until

three = FullStandby(3, missed_bytes=100_000)
three.restart(three.members[1])
if not until(lambda: three.answers(int, "COMMIT", "PUT", "cargo", "ashore"), 20):
    three.describe()
    finish(False, "two of three have room, but none takes a commit")

pair = FullStandby(2, missed_bytes=100_000)
for members in pair.members[:1], pair.members[1:], pair.members:
    pair.restart(*members)
    if not until(lambda: pair.answers(list, "READ", "cargo"), 15):
        pair.describe()
        finish(False, "a pair's member that has room answers no read")
finish(True, "three commit, and a pair answers reads")
