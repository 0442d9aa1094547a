"""A standby whose promotion was called off before it ever ran as a primary never follows again, not even on
an empty disk.

The primary is killed and the standby is promoted, but the primary is back before the standby is started. So
primary.key is moved out again, and the standby is started as a follower. It must catch up, or say `diverged`.
If it does not, its directory is emptied, and then it must catch up. WHAT=restore follows the advice in its
LOADING message instead, and asks it about a live commit.
CONTROL=1 leaves the `promote` out.
"""
import os
import shutil
import time

from rig import TMP, Node, finish, until

primary, standby = Node("primary").init().primary(), Node("standby")
standby.follower(primary.addr)
assert standby.reaches(primary.call("COMMIT", "PUT", "first", "1"), 20)
time.sleep(1)
primary.kill(), standby.stop()
if not os.environ.get("CONTROL"):
    assert standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")[0] == 0
    os.remove(f"{standby.dir}/primary.key")
version = primary.start().call("COMMIT", "PUT", "second", "2")


def follows():
    return until(lambda: isinstance(r := standby.call("READ", "second"), list) and r[2] == [b"2"], 20)


standby.start()
if follows() or standby.status()["state"] == "diverged":
    finish(True, f"the standby is {standby.status()['state']}")
print(
    "after 20 s:",
    standby.status()["state"],
    "with",
    standby.status()["transfers_refused"],
    "snapshots refused",
)
standby.stop()
if os.environ.get("WHAT") == "restore":
    standby.tool("restore")
else:
    shutil.rmtree(standby.dir)
standby.start()
right = follows()
finish(
    right,
    (
        f"the primary serves version {version}; the standby reads"
        f" {str(standby.call('READ', 'second'))[:110]}, and WAITVERSION {version} gets"
        f" {str(standby.call('WAITVERSION', version, 0))[:9]}"
    ),
)
