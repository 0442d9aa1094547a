"""The primary is restored with --force from last night's backup, which abandons 50 acknowledged commits. A
depot has the only copy of them, and `restore` leaves its jump there. To spare the depot's link a snapshot,
the operator seeds it with the same backup file.

A follower saves what a restore abandoned in DIR/abandoned, and "so does a `restore --from` on it". So the
command must save the 50 records, or refuse. With FORMER=1 the depot is promoted instead, and the node that is
seeded is the former primary, after it was fenced. CONTROL=1 seeds with a backup of the new primary.
"""
import glob
import os
import time

from command_rig import at, commit, do
from faults import CONTROL
from rig import TMP, Node, finish, until

NIGHTLY, FRESH, QUICK = f"{TMP}/nightly.backup", f"{TMP}/fresh.backup", ("--force", "--patience", "3s")

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
assert depot.reaches(commit(primary, "PUT", "first", 1), 20)
do("backup", at(primary), NIGHTLY)
if os.environ.get("FORMER"):
    depot.stop()
last = [commit(primary, "PUT", f"booking/{n:02}", "paid") for n in range(50)][-1]
if os.environ.get("FORMER"):
    primary.stop()
    do("promote", depot.dir, "--state-dir", depot.state, "--key-file", f"{TMP}/primary.key", *QUICK)
    heir, holder = depot.primary(), primary.start()
    assert until(lambda: holder.status().get("state") == "fenced", 30)
    holder.stop()
    os.remove(f"{holder.dir}/primary.key")
else:
    assert depot.reaches(last, 20)
    time.sleep(2)
    primary.stop()
    do("restore", primary.dir, "--state-dir", primary.state, "--from", NIGHTLY, *QUICK)
    print("the depot says:", depot.status()["state"], depot.status()["state_reason"])
    depot.stop()
    heir, holder = primary.start(), depot
version = commit(heir, "PUT", "later", 1)
do("backup", at(heir), FRESH)

code, said = holder.tool("restore", "--from", FRESH if CONTROL else NIGHTLY)
print(said)
assert holder.follower(heir.addr).reaches(version, 30)
saved = sum(open(path).read().count("booking/") for path in glob.glob(f"{holder.dir}/abandoned/*"))
finish(saved == 50, f"restore exits {code}, and {saved} of 50 abandoned records are saved on {holder.name}")
