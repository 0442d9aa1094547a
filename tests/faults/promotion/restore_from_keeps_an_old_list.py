"""`restore --from` on a depot that was put back ends the doubt about its old list, and `promote` then loses
what a running ship confirmed.

A primary with --sync-followers 1 feeds a standby and a depot, whose directory is copied. The standby's link
is cut. A ship joins, and counts since the depot has listed it. The depot crashes, the ship confirms 200
commits, and the primary is killed. The depot's directory is put back from the copy and, having no link, is
restored from a file of `tidemark backup`, as operations.md says. The standby is promoted without --force.
That must exit 6, or keep the commits.
CONTROL=1 restores the depot in place, without --from. STARTED=1 lets it run before the restore.
"""
import os
import shutil
import subprocess
import time

from faults import CONTROL, Link, promote, put
from rig import BIN, TMP, Node, finish

primary, standby, depot, ship = Node("primary").init(), Node("standby"), Node("depot"), Node("ship")
link = Link(primary)
primary.primary("--sync-followers", 1)
standby.follower(link.addr, "--source", link.addr)
depot.follower(primary.addr)
first = put(primary, "first", 1)
assert standby.reaches(first, 20) and depot.reaches(first, 20)
time.sleep(2)
depot.stop()
shutil.copytree(depot.dir, f"{TMP}/copy")
second = put(primary, "second", 2)
assert depot.start().reaches(second, 20) and standby.reaches(second, 20)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/freight.backup"], check=True)
time.sleep(2)
link.cut = True
assert ship.follower(primary.addr).reaches(second, 20)
time.sleep(3)
depot.kill()
keys = [f"cargo/{n}" for n in range(200)]
for key in keys:
    put(primary, key, "aboard")
primary.kill()

shutil.rmtree(depot.dir)
shutil.copytree(f"{TMP}/copy", depot.dir)
if os.environ.get("STARTED"):
    depot.start()
    time.sleep(3)
    depot.stop()
code, said = depot.tool("restore", *([] if CONTROL else ["--from", f"{TMP}/freight.backup"]))
assert code == 0, said
depot.start()
time.sleep(2)
code, said = promote(standby)
print(f"promote exits {code}: {said}")
if code != 0:
    finish(code == 6, f"promote exits {code}")
standby.primary()
ship.stop()
assert ship.follower(standby.addr).reaches(standby.call("VERSION")[0], 20)
lost = [node.call("READ", *keys)[2].count(None) for node in (standby, ship)]
finish(
    lost == [0, 0],
    f"promote exits 0; of 200 acknowledged commits the new primary lacks {lost[0]}, the ship {lost[1]}",
)
