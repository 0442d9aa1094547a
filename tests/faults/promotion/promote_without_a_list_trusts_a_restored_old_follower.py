"""A fleet of release 0.1.0 with --sync-followers 1 is being upgraded, followers first: only the standby is
done. It is cut off, and the depot alone confirms 200 commits. The depot is restored from a backup, and the
primary is lost. `promote` with --peers and without --force must exit 6, or keep those commits.

HOW=upgraded upgrades the depot before `promote`. CONTROL=1 gives the primary release 0.2.0, which sends its
followers a list.
"""
import os
import time

import rig
from faults import CONTROL, Link, promote, put, read
from group_rig import command
from rig import TMP, Node, finish

NEW, OLD = rig.BIN, os.environ["TIDEMARK_OLD"]
rig.BIN = os.environ["TIDEMARK_PREVIOUS"] if CONTROL else OLD
primary = Node("primary").init().primary("--sync-followers", 1)
links = [Link(primary), Link(primary)]
rig.BIN = NEW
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
primary.kill()
if os.environ.get("HOW") == "upgraded":
    rig.BIN = NEW
depot.start()
rig.BIN = NEW
time.sleep(2)

code, said = promote(standby, "--peers", depot.addr)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
