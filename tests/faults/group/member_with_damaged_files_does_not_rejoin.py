"""A stopped standby loses its file `data` (HOW=headers: both its headers rot), and is started again with
--key-file.

A member with a damaged directory should join again by itself, as a follower does. CONTROL=1 empties the
directory.
"""
import os
import shutil

from group_rig import Group
from rig import finish

group = Group()
version = group.primary().call("COMMIT", "PUT", "cargo", 1)
member = group.standbys()[0]
assert member.reaches(version, 10)
member.stop()
if os.environ.get("CONTROL"):
    shutil.rmtree(member.dir)
elif os.environ.get("HOW") == "headers":
    for name in "header.0", "header.1":
        with open(f"{member.dir}/{name}", "r+b") as file:
            file.write(os.urandom(512))
else:
    os.remove(f"{member.dir}/data")
member.start()
whole = member.proc.poll() is None and group.whole(20) and member.reaches(version, 5)
finish(whole, "it counts again" if whole else f"exit {member.proc.poll()}: {member.tail(1)}")
