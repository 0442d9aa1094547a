"""As promote_trusts_a_restored_follower_of_an_old_release, but the depot is upgraded between the crash
and `promote`, which must still exit 6 without --force.

CONTROL=1 gives the depot this release throughout.
"""
import os
import time

import rig
from faults import CONTROL, Link, promote, put, read
from group_rig import command
from rig import TMP, Node, finish

NEW = rig.BIN
OLD = NEW if CONTROL else os.environ["TIDEMARK_PREVIOUS"]
primary = Node("primary").init().primary("--sync-followers", 1)
links = [Link(primary), Link(primary)]
standby = Node("standby").follower(links[0].addr, "--source", links[0].addr)
rig.BIN = OLD
depot = Node("depot").follower(links[1].addr, "--source", links[1].addr)
first = put(primary, "cargo/first", "aboard")
assert standby.reaches(first, 10) and depot.reaches(first, 10)
time.sleep(3)
assert command("backup", f"127.0.0.1:{depot.port}", f"{TMP}/backup")[0] == 0
links[0].cut = True
for number in range(200):
    last = put(primary, f"cargo/{number}", "aboard")
links[1].cut = True
depot.stop()
assert depot.tool("restore", "--from", f"{TMP}/backup")[0] == 0
depot.start()
rig.BIN = NEW
time.sleep(2)
primary.kill()
depot.stop()
depot.start()
time.sleep(2)

code, said = promote(standby)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
