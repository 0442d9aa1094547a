"""Head office's machine, with the primary and a relay, is put back to an earlier image. The relay starts
first. A ship that takes its data from that relay (--source) holds 500 commits that the primary now lacks.

The primary should be fenced once the relay reaches it, and the ship should say `diverged`.
CONTROL=1 starts the primary first.
"""
import json
import os
import shutil
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

os.mkdir(f"{TMP}/machine")
primary = Node("primary", f"{TMP}/machine").init().primary()
relay = Node("relay", f"{TMP}/machine").follower(primary.addr)
ship = Node("ship")
ship.proc = subprocess.Popen(
    [
        BIN,
        "follower",
        ship.dir,
        "--state-dir",
        ship.state,
        "--name",
        "ship",
        "--listen",
        f"127.0.0.1:{ship.port}",
        "--primary",
        primary.addr,
        "--source",
        relay.addr,
        "--token-file",
        f"{TMP}/join.token",
    ],
    stderr=open(ship.log, "ab"),
)
assert ship.reaches(primary.call("COMMIT", "PUT", "cargo", 0), 20)
primary.stop(), relay.stop()
shutil.copytree(f"{TMP}/machine", f"{TMP}/image")
primary.start(), relay.start()
assert until(lambda: primary.status()["ready"], 20)
for count in range(500):
    version = primary.call("COMMIT", "PUT", "cargo", count)
assert ship.reaches(version, 20)

primary.kill(), relay.kill()
shutil.rmtree(f"{TMP}/machine")
os.rename(f"{TMP}/image", f"{TMP}/machine")
for node in (primary, relay) if os.environ.get("CONTROL") else (relay, primary):
    node.start()
    time.sleep(2)
time.sleep(5)
idle = ship.status()
taken = []
for count in range(100):
    taken += [reply] if isinstance(reply := primary.call("COMMIT", "PUT", "cargo", "other"), int) else []
    time.sleep(0.2)
rows = [(row["name"], row["version"]) for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]]
finish(
    not taken,
    (
        f"the primary is {primary.status()['state']}, lists {rows}, and acknowledged {len(taken)} commits"
        f" {taken[:1] + taken[-1:]}; the ship said {idle['state']} before them, and"
        f" {ship.status()['state']} after"
    ),
)
