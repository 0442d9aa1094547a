"""A primary dies in the middle of a write, which leaves a torn tail in its log. The standby, which had no
--fleet-listen as a follower, is promoted and runs. The old primary restarts where the new one can reach it,
so it must take no commit.
CONTROL=1 leaves the log whole.
"""
import glob
import os
import subprocess
import time

from rig import BIN, TMP, Node, finish

old, heir = Node("old").init().primary(), Node("heir")
heir.proc = subprocess.Popen(
    [
        BIN,
        "follower",
        heir.dir,
        "--state-dir",
        heir.state,
        "--name",
        "heir",
        "--listen",
        f"127.0.0.1:{heir.port}",
        "--primary",
        old.addr,
        "--token-file",
        f"{TMP}/join.token",
    ],
    stderr=subprocess.DEVNULL,
)
assert heir.reaches(old.call("COMMIT", "PUT", "slot", "free"), 20)
time.sleep(3)
old.kill()
if not os.environ.get("CONTROL"):
    with open(max(glob.glob(f"{old.dir}/log.*")), "r+b") as log:
        log.seek((len(log.read().rstrip(b"\0")) + 7) // 8 * 8)
        log.write(os.urandom(300))  # after the last whole record
time.sleep(2), heir.stop()
code, said = heir.tool("promote", "--force", "--key-file", f"{TMP}/primary.key", "--patience", "3s")
assert code == 0, said
heir.primary()
assert isinstance(heir.call("COMMIT", "IF", "slot", "free", "PUT", "slot", "booked on the new primary"), int)
time.sleep(2)
old.start(wait=0)
began, doomed = time.time(), []
while time.time() - began < 45 and old.status().get("state") != "fenced":
    if isinstance(old.call("COMMIT", "PUT", "slot", "booked on the old one", timeout=2), int):
        doomed.append(time.time() - began)
    time.sleep(0.05)
print(old.tail(5))
finish(
    not doomed,
    f"{len(doomed)} doomed commits acknowledged"
    + (f", from {doomed[0]:.1f} s to {doomed[-1]:.1f} s" if doomed else ""),
)
