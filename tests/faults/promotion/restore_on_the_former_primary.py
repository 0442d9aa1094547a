"""Without --force, a primary's restore must exit 6 if acknowledged commits may be lost.

The primary crashes and the standby is promoted. It is backed up, acknowledges 100 more commits that a depot
gets, and dies. The backup is restored on the first machine, whose witness is from before the promotion
and is taken as proof that no follower is further. CONTROL=1 restores on a machine with no witness.
"""
import shutil
import subprocess
import time

from faults import CONTROL, promote, put, read, sh
from rig import BIN, TMP, Err, Node, finish

p = Node("p").init().primary()
standby = Node("standby").follower(p.addr)
depot = Node("depot")  # as by default, with no --fleet-listen
depot.proc = subprocess.Popen(
    [
        BIN,
        "follower",
        depot.dir,
        "--state-dir",
        depot.state,
        "--name",
        "depot",
        "--listen",
        f"127.0.0.1:{depot.port}",
        "--primary",
        f"{p.addr},{standby.addr}",
        "--token-file",
        f"{TMP}/join.token",
    ],
    stderr=open(depot.log, "a"),
)
v = put(p, "k", "old")
assert standby.reaches(v, 20) and depot.reaches(v, 20)
time.sleep(2), p.kill(), time.sleep(4)
code, out = promote(standby)
assert code == 0, out
read(standby.primary(), "k")
put(standby, "k", "backed up")
sh(BIN, "backup", f"127.0.0.1:{standby.port}", f"{TMP}/backup")
acked = [put(standby, "k", "new") for _ in range(100)]
assert depot.reaches(acked[-1], 30)
standby.kill()
if CONTROL:
    shutil.rmtree(p.state)
code, out = p.tool("restore", "--from", f"{TMP}/backup", "--patience", "3s")
print(out)
if code:
    finish(code == 6, f"restore exited {code}")
before = read(depot, "k")
depot.reaches(read(p.start(), "k")[0], 15)
lost = [v for v in acked if isinstance(p.call("WAITVERSION", v, 0), Err)]
finish(
    not lost,
    (
        f"restore exited 0 without --force and abandoned {len(lost)} of 100 acknowledged commits; the depot"
        f" read {before}, then {read(depot, 'k')}"
    ),
)
