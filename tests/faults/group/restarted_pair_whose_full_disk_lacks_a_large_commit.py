"""Another program fills the disk of a pair's standby just before a commit of 4 MB, which only the primary
syncs. Both restart. On a full disk reads go on. Needs `unshare -m`. CONTROL=1 fills no disk.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
from full_member import FullStandby
from rig import finish, until

pair = FullStandby(2, missed_bytes=4_000_000)
pair.restart(*pair.members)
reads = until(lambda: pair.answers(list, "READ", "cargo"), 15)
pair.describe()
finish(reads, "reads go on" if reads else "both members run, and the one that has room answers no read")
