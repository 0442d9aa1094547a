"""`promote` does not refuse a former primary that "has shown such a version, or was fenced by one".

A standby is promoted, and takes 200 commits while the depot is stopped. The old primary is started, and is
fenced by the last of them. Both are stopped, and the depot is started. To fail back, primary.key is moved out
of the old primary's directory, as `promote` tells one to, and it is promoted without --force. It must exit 6:
it was fenced by a version that it would abandon. WHAT=shown instead puts an old copy in the primary's
directory, so that its witness is 200 commits ahead.
CONTROL=1 runs `restore`, for which the same row of the manual's table holds, in place of `promote`.
"""
import os
import shutil
import time

from rig import TMP, Client, Node, finish, until

CONTROL, SHOWN = os.environ.get("CONTROL"), os.environ.get("WHAT") == "shown"
old, standby, depot = Node("old").init(), Node("standby"), Node("depot")
addresses, key = f"{old.addr},{standby.addr}", ("--key-file", f"{TMP}/primary.key")
old.primary()
followers = [depot] if SHOWN else [standby, depot]
for node in followers:
    node.follower(addresses)
first = old.call("COMMIT", "PUT", "first", "1")
assert all(node.reaches(first, 20) for node in followers)
time.sleep(2)
old.stop()


def commits(node):
    client = Client(node.port)
    return [client("COMMIT", "PUT", f"cargo/{n}", n) for n in range(200)][-1]


if SHOWN:
    shutil.copytree(old.dir, f"{TMP}/copy")
    depot.stop()
    last = commits(old.start())
    old.stop()
    shutil.rmtree(old.dir)
    shutil.copytree(f"{TMP}/copy", old.dir)
else:
    standby.stop()
    assert standby.tool("promote", "--force", *key)[0] == 0
    assert depot.reaches(standby.primary().call("VERSION")[0], 30)
    time.sleep(2)
    depot.stop()
    last = commits(standby)
    time.sleep(0.5)
old.start()
assert until(lambda: old.status()["state"] == "fenced", 30)
print("the old primary:", old.status()["state_reason"])
old.stop(), standby.stop(), depot.start()

if CONTROL:
    code, said = old.tool("restore")
else:
    os.rename(f"{old.dir}/primary.key", f"{TMP}/moved.key")
    code, said = old.tool("promote", "--force", *key)
print(said)
lost = 0
if code == 0:
    lost = old.start().call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None)
finish(
    code == 6,
    (
        f"exit {code} without --force, though the node knew of version {last}; {lost} of 200 acknowledged"
        " commits are abandoned"
    ),
)
