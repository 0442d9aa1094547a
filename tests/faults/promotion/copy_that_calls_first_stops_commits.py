"""With --sync-followers 1 a ship is at sea. The depot is stopped, and its directories are copied to a second
machine, which has another name and starts first. The depot then starts as before. It has lost nothing, and
keeps its name and address. Commits must go on.

CONTROL=1 starts the depot first.
"""
import os
import time

import rig
from faults import CONTROL, put, sh
from rig import TMP, Node, finish, until

primary = Node("primary").init().primary("--sync-followers", 1)
os.mkdir(f"{TMP}/machine")
depot, ship = Node("depot", f"{TMP}/machine").follower(primary.addr), Node("ship").follower(primary.addr)
version = put(primary, "cargo", "aboard")
assert depot.reaches(version, 20) and ship.reaches(version, 20)
time.sleep(3)
ship.stop(), depot.stop()

# The second machine has its copy at the same paths.
sh("cp", "-a", f"{TMP}/machine", f"{TMP}/second")
with open(f"{TMP}/on-second", "w") as script:
    mount = f'mount --bind {TMP}/second {TMP}/machine && exec "$@"'
    script.write(f"#!/bin/sh\nexec unshare -m sh -c '{mount}' - {rig.BIN} \"$@\"\n")
os.chmod(script.name, 0o755)
copy = Node("copy")
copy.dir, copy.state = depot.dir, depot.state
if CONTROL:
    depot.start()
    time.sleep(3)
plain, rig.BIN = rig.BIN, script.name
copy.follower(primary.addr)
rig.BIN = plain
if not CONTROL:
    time.sleep(3)
    depot.start()
time.sleep(5)

made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 30, 0.5)
print(primary.tail(8), depot.tail(3), sep="\n")
finish(made, f"a commit was acknowledged within 30 s: {made}. {primary.status()['state_reason']}")
