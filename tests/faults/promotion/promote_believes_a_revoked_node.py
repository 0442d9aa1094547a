"""A follower's token is revoked, and every node hears of it. With --sync-followers 1, a ship then confirms
200 commits while the standby's link is cut, and goes offline. The primary is lost. The revoked machine is
running at its old address with the file `fleet` of a later trial database, which lists nobody. `promote` must
not take its word, and so must refuse.
CONTROL=1 leaves the revoked machine its own file.
"""
import os
import shutil
import subprocess
import time

from faults import CONTROL, Link, promote, put
from rig import BIN, TMP, Node, finish, until

primary, standby, ship, stolen = Node("primary").init(), Node("standby"), Node("ship"), Node("stolen")
link = Link(primary)
primary.primary("--sync-followers", 1), standby.follower(link.addr, "--source", link.addr), ship.follower(
    primary.addr
)


def token(*words):
    return subprocess.run([BIN, "token", *words, "--address", f"127.0.0.1:{primary.port}"], check=True)


token("issue", "aurora", "--output", f"{TMP}/aurora.token")
stolen.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/aurora.token"]
stolen.start()
first = put(primary, "first", "1")
assert all(node.reaches(first, 20) for node in (standby, ship, stolen))
time.sleep(2), stolen.stop()
token("revoke", "aurora")
assert until(lambda: os.path.exists(f"{standby.dir}/revocations"), 10)
time.sleep(1)
link.cut = True
for i in range(200):
    put(primary, f"k{i:03}", "v")
ship.stop(), primary.kill()
if not CONTROL:
    trial = Node("trial")
    assert trial.tool("init")[0] == 0
    trial.primary()
    for i in range(10):
        put(trial, "k", i)
    trial.stop(), trial.start(), time.sleep(1.5), trial.stop()  # so that its list is of a later version
    shutil.copy(f"{trial.dir}/fleet", stolen.dir)
stolen.start(), time.sleep(3)
code, said = promote(standby)
print(f"promote: exit {code}: {said}")
if code != 0:
    finish(code == 6, f"refused with exit {code}")
standby.primary()
kept = len(standby.call("RANGE", "k", "l")[2]) // 2
finish(kept == 200, f"exit 0 without --force; the new primary has {kept} of 200 confirmed commits")
