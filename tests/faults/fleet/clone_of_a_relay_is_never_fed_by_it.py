"""A depot's second machine is made from a disk image of its relay, and told to take its data from that relay.

The image has the data and the state directory, at the same paths: here by a bind mount, in a mount namespace
of the clone's own, so it needs root. The clone should take a new id within seconds, and follow.
CONTROL=1 leaves --source out, so that the clone calls the primary.
"""
import json
import os
import shutil
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

primary = Node("primary").init().primary()
version = primary.call("COMMIT", "PUT", "cargo", 1)
os.mkdir(f"{TMP}/machine")
relay = Node("relay", f"{TMP}/machine").follower(primary.addr)
assert relay.reaches(version, 20)
relay.stop()
shutil.copytree(f"{TMP}/machine", f"{TMP}/image")
relay.start()

clone = Node("clone")
with open(clone.log, "ab") as log:
    clone.proc = subprocess.Popen(
        [
            "unshare",
            "-m",
            "sh",
            "-c",
            f'mount --bind {TMP}/image {TMP}/machine && exec "$@"',
            "sh",
            BIN,
            "follower",
            relay.dir,
            "--state-dir",
            relay.state,
            "--name",
            "clone",
            "--listen",
            f"127.0.0.1:{clone.port}",
            "--primary",
            primary.addr,
            "--token-file",
            f"{TMP}/join.token",
            *([] if os.environ.get("CONTROL") else ["--source", relay.addr]),
        ],
        stdout=log,
        stderr=log,
    )
assert until(clone.status, 20)
time.sleep(5)
version = primary.call("COMMIT", "PUT", "cargo", 2)
assert relay.reaches(version, 20)
follows = clone.reaches(version, 45)
status = clone.status()
listed = {row["name"]: row["id"] for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]}
print(clone.tail(4))
finish(
    bool(follows) and len(set(listed.values())) == 2,
    (
        f"the clone has version {status['version']} of {version}, is"
        f" {status['state']} ({status['state_reason']!r}), and the primary lists {sorted(listed)}"
    ),
)
