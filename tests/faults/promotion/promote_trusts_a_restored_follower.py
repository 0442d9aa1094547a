"""With --sync-followers 1 a depot alone confirms 200 commits, while the standby is cut off. The depot is
restored from an earlier backup, and the primary is lost before it has caught up. `promote` without --force
must then exit 6, as it does for a depot whose directory was put back or emptied.

HOW=self promotes the depot. CONTROL=1 puts back a copy of the depot's directory, in place of the restore.
"""
import os
import time

from faults import CONTROL, Link, copy_out, promote, put, read
from group_rig import command
from rig import TMP, Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
links = [Link(primary), Link(primary)]
standby = Node("standby").follower(links[0].addr, "--source", links[0].addr)
depot = Node("depot").follower(links[1].addr, "--source", links[1].addr)
first = put(primary, "cargo/first", "aboard")
assert standby.reaches(first, 10) and depot.reaches(first, 10)
time.sleep(3)
assert command("backup", f"127.0.0.1:{depot.port}", f"{TMP}/backup")[0] == 0
depot.stop()
put_back = copy_out(depot.dir)
depot.start()
links[0].cut = True
for number in range(200):
    last = put(primary, f"cargo/{number}", "aboard")
links[1].cut = True
depot.stop()
if CONTROL:
    put_back()
else:
    assert depot.tool("restore", "--from", f"{TMP}/backup")[0] == 0
depot.start()
time.sleep(2)
primary.kill()
time.sleep(2)

heir = depot if os.environ.get("HOW") == "self" else standby
code, said = promote(heir)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(heir.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
