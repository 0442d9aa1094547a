"""A primary is restored to a backup from before 3,000 scattered puts and deletes. A relay, a ship below it, a
ship that is killed on the way and a follower of 0.5.0 must all report that, save what they give up, and reach
the primary's root. The first three must have exchanged under a tenth of a snapshot.
CONTROL=1 restores a backup from after those commits.
"""
import glob
import random
import time

from faults import CONTROL
from group_rig import command
from previous import PREVIOUS
from rig import TMP, Node, finish, until
from scale_rig import fill, ship

KEYS = 400_000
primary = Node("primary").init().primary()


def pair(i):
    return b"crate/%07d" % (3 * i), random.Random(i).randbytes(20 + i % 30).hex().encode()


def back_up():
    assert command("backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup")[0] == 0


def exchanged(node):
    status = node.status()
    return status["fleet_bytes_received"] + status["fleet_bytes_sent"] * (not node.relays)


last = fill(primary, range(KEYS), pair)
relay, old = Node("relay").follower(primary.addr), Node("old")
old.program, old.relays = [PREVIOUS], False
old.follower(primary.addr, "--source", primary.addr)
below, killed = ship("below", relay.addr), ship("killed", primary.addr)
nodes = relay, below, killed, old
assert all(node.reaches(last, 100) for node in nodes)
snapshot = exchanged(old)
if not CONTROL:
    back_up()
for _ in range(300):
    keys = [b"crate/%07d" % random.randrange(3 * KEYS) for _ in range(10)]
    edits = [word for key in keys for word in random.choice([("PUT", key, "lost"), ("DEL", key)])]
    last = primary.call("COMMIT", *edits)
assert all(node.reaches(last, 100) for node in nodes)
if CONTROL:
    back_up()
restore_ids = {node: node.status()["restore_id"] for node in nodes}

primary.stop()
code, said = primary.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
before = {node: exchanged(node) for node in nodes} | {killed: 0}
primary.start()
time.sleep(random.uniform(0.9, 1.6))
killed.kill(), killed.start()
last = until(lambda: isinstance(reply := primary.call("COMMIT", "PUT", "after", "1"), int) and reply, 30)
for node in nodes:
    assert node.reaches(last, 100), node.name
    assert until(lambda: node.status()["root_hash"] == primary.status()["root_hash"], 30), node.name
    if not CONTROL:
        assert node.status()["restore_id"] != restore_ids[node], node.name
        assert glob.glob(f"{node.dir}/abandoned/*"), node.name
costs = [round((exchanged(node) - before[node]) / snapshot, 3) for node in nodes]
finish(max(costs[:3]) < 0.1, f"they cost {costs} of a snapshot")
