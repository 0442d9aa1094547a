"""With --sync-followers 1 the depot is the only follower, and is in step throughout. Machines made from an
older image of it start under names of their own, and catch up over narrow links. Commits must go on, and
the depot, which was there first and is listed, must keep its id.

CONTROL=1 starts the machines with empty disks.
"""
import os
import time

import rig
from faults import CONTROL, put, sh
from rig import TMP, Node, finish, until

CLONES = int(os.environ.get("CLONES", 4))
primary = Node("primary").init().primary("--sync-followers", 1)
os.mkdir(f"{TMP}/machine")
depot = Node("depot", f"{TMP}/machine").follower(primary.addr)
assert depot.reaches(put(primary, "cargo", "aboard"), 20)
time.sleep(3)
depot.stop()
for i in range(CLONES):
    if CONTROL:
        os.mkdir(f"{TMP}/machine{i}")
    else:
        sh("cp", "-a", f"{TMP}/machine", f"{TMP}/machine{i}")
depot.start()
assert depot.reaches(put(primary, "manifest", os.urandom(8 << 20)), 20)
time.sleep(2)

# Each machine has its copy at the same paths.
plain = rig.BIN
for i in range(CLONES):
    with open(f"{TMP}/on-machine{i}", "w") as script:
        mount = f'mount --bind {TMP}/machine{i} {TMP}/machine && exec "$@"'
        script.write(f"#!/bin/sh\nexec unshare -m sh -c '{mount}' - {plain} \"$@\"\n")
    os.chmod(script.name, 0o755)
    clone = Node(f"clone{i}")
    clone.dir, clone.state = depot.dir, depot.state
    rig.BIN = script.name
    clone.follower(primary.addr, "--max-rate", "50kB")
rig.BIN = plain
time.sleep(5)

made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 20, 0.5)
with open(depot.log) as log:
    kept = "has taken a new id" not in log.read()
finish(
    made and kept,
    f"a commit was acknowledged within 20 s: {made}. The depot is {depot.status()['state']}, "
    f"and kept its id: {kept}. {primary.status()['state_reason']}",
)
