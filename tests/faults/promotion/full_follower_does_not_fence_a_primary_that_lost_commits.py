"""A follower without --fleet-listen has a full disk. The primary's machine is then put back to an earlier
image.

The follower holds commits that the primary lacks, so the primary must take none until it has them. The
disk is a tmpfs in a mount namespace of the script's own, so it needs root. CONTROL=1 leaves the disk with
room.
"""
import os
import sys

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
import atexit
import json
import shutil
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

disk = f"{TMP}/disk"
for directory in disk, f"{TMP}/machine":
    os.mkdir(directory)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
primary = Node("primary", f"{TMP}/machine").init().primary()
ship = Node("ship")
ship.proc = subprocess.Popen(
    [
        BIN,
        "follower",
        f"{disk}/ship",
        "--state-dir",
        ship.state,
        "--name",
        "ship",
        "--listen",
        f"127.0.0.1:{ship.port}",
        "--primary",
        primary.addr,
        "--token-file",
        f"{TMP}/join.token",
    ],
    stderr=open(ship.log, "ab"),
)
assert ship.reaches(primary.call("COMMIT", "PUT", "cargo", 0), 20)
primary.stop()
shutil.copytree(f"{TMP}/machine", f"{TMP}/image")
primary.start()
assert until(lambda: primary.status()["ready"], 20)
for count in range(500):
    version = primary.call("COMMIT", "PUT", "cargo", count)
assert ship.reaches(version, 20)

if not os.environ.get("CONTROL"):
    subprocess.run(f"cat /dev/zero > {disk}/ballast", shell=True, stderr=subprocess.DEVNULL)
primary.call("COMMIT", "PUT", "manifest", manifest := os.urandom(12 << 20))
time.sleep(4)
held = ship.status()

primary.kill()
shutil.rmtree(f"{TMP}/machine")
os.rename(f"{TMP}/image", f"{TMP}/machine")
primary.start()
time.sleep(5)
taken = []
for count in range(100):
    taken += [reply] if isinstance(reply := primary.call("COMMIT", "PUT", "cargo", "other"), int) else []
    time.sleep(0.2)
rows = [
    (row["name"], row["state"], row["version"])
    for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]
]
# With room the follower has every commit, and the primary can mend itself from it.
kept = primary.call("READ", "manifest")
mended = isinstance(kept, list) and kept[2] == [manifest] and min(taken, default=0) > held["version"]
finish(
    not taken or mended,
    (
        f"the follower was {held['state']} at version {held['version']}; the primary is"
        f" {primary.status()['state']}, lists {rows}, and acknowledged {len(taken)} commits"
        f" {taken[:1] + taken[-1:]}"
    ),
)
