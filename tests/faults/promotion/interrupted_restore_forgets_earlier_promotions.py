"""`restore --from --force` erases the old store, whose lineage alone names the earlier promotions. It is
killed then, and run again. Its jump must still abandon those, or a ship that returns fences the primary.
CONTROL=1 leaves the kill out.
"""
import os
import subprocess
import time

from command_rig import at, commit, do, value
from faults import CONTROL, promote
from rig import BIN, TMP, Node, finish, until

hq, second, third, ship = Node("hq").init().primary(), Node("second"), Node("third"), Node("ship")
for node in second, ship:
    node.follower(",".join(each.addr for each in (hq, second, third) if each is not node))
version = commit(hq, "PUT", "k", "backed up")
assert all(node.reaches(version, 60) for node in (second, ship))
do("backup", at(hq), f"{TMP}/backup")

hq.kill()
assert promote(second)[0] == 0
version = commit(second.primary(), "PUT", "k", "after the first promotion")
assert ship.reaches(version, 60)
ship.stop()  # it goes to sea
do("backup", at(second), f"{TMP}/seed")  # the next standby is seeded as the manual says
do("restore", third.dir, "--state-dir", third.state, "--from", f"{TMP}/seed")
third.follower(second.addr)
assert third.reaches(commit(second, "PUT", "k1", 1), 60)
second.kill()
assert promote(third)[0] == 0
commit(third.primary(), "PUT", "k", "after the second promotion")
third.stop()

restore = [
    "restore",
    third.dir,
    "--state-dir",
    third.state,
    "--from",
    f"{TMP}/backup",
    "--force",
    "--patience",
    "2s",
]
if not CONTROL:
    kill = [
        "strace",
        "-fo",
        os.devnull,
        "-e",
        "inject=unlink,unlinkat:signal=KILL",
        "-P",
        f"{third.dir}/data",
    ]
    assert subprocess.run([*kill, BIN, *restore]).returncode in (-9, 137)
    assert not any(os.path.exists(f"{third.dir}/header.{n}") for n in (0, 1))
do(*restore)
version = commit(third.start(), "PUT", "k", "after the restore")
ship.start()
until(lambda: value(ship, "k") == b"after the restore" or third.status().get("state") == "fenced", 40)
time.sleep(1)
reply = third.call("COMMIT", "PUT", "k2", 1)
finish(
    isinstance(reply, int) and value(ship, "k") == b"after the restore",
    f"the ship is {ship.status()['state']}, and the primary answers a commit with {reply}",
)
