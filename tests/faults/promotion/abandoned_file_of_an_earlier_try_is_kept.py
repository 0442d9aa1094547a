"""A follower keeps the abandoned file of an earlier try, though the jump that it finally crosses abandons
more.

A depot holds 100 early and 100 late commits. The primary is restored to a backup between the two. The depot
writes its file of the late ones, and is killed before it has moved. The primary is restored again, to a
backup before both. The depot is started and gives up all 200, so its files must have all 200. CONTROL=1 keeps
the depot down during the first jump.
"""
import glob
import json
import os
import subprocess

from rig import BIN, TMP, Client, Node, finish, until

primary, depot = Node("primary").init().primary(), Node("depot")
client = Client(primary.port)
for n in range(20):
    client("COMMIT", "PUT", f"base/{n}", os.urandom(1 << 20))
for part in ("early", "late"):
    subprocess.run(
        [BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/before-{part}"], check=True, capture_output=True
    )
    last = [client("COMMIT", "PUT", f"{part}/{n}", "aboard") for n in range(100)][-1]
assert depot.follower(primary.addr).reaches(last, 30)
depot.stop()


def restore(part):
    primary.stop()
    assert primary.tool("restore", "--from", f"{TMP}/before-{part}", "--force")[0] == 0
    return primary.start().call("VERSION")[0]


def files():
    return glob.glob(f"{depot.dir}/abandoned/*.jsonl")


restore("late")
if not os.environ.get("CONTROL"):
    depot.start(wait=0)
    assert until(files, 30, 0)
    depot.kill()
    print(depot.tool("verify")[1])
version = restore("early")
assert depot.start().reaches(version, 30)
saved = {json.loads(line)["key"] for name in files() for line in open(name)}
print([os.path.basename(name) for name in files()], "and early/0 reads", depot.call("READ", "early/0")[2])
finish(len(saved) == 200, f"the depot gave up 200 keys, and its files have {len(saved)}")
