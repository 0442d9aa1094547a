"""`restore` on a replaced primary exits 0 without --force while its successor runs, and so deposes it.

Followers have no --fleet-listen, as in the package's follower.toml. The primary dies, and the standby is
promoted. To bring the old machine back, a backup of the new primary is restored on it, but primary.key was
not moved out first. The backup shows a promotion that this directory's witness knows nothing of, and no
listed follower can be asked. `restore` must exit 6. The machine's primary unit then starts, and the 200
commits that came after the backup must stay.
CONTROL=1 gives the standby --fleet-listen as a follower too.
"""
import os
import subprocess
import time

from rig import BIN, TMP, Client, Node, finish, until

CONTROL = os.environ.get("CONTROL")
old, standby, depot = Node("old").init(), Node("standby"), Node("depot")
addresses = f"{old.addr},{standby.addr}"


def follow(node):
    node.proc = subprocess.Popen(
        [
            BIN,
            "follower",
            node.dir,
            "--state-dir",
            node.state,
            "--name",
            node.name,
            "--listen",
            f"127.0.0.1:{node.port}",
            "--primary",
            addresses,
            "--token-file",
            f"{TMP}/join.token",
        ],
        stdout=open(node.log, "ab"),
        stderr=subprocess.STDOUT,
    )


old.primary()
standby.follower(addresses) if CONTROL else follow(standby)
assert standby.reaches(old.call("COMMIT", "PUT", "first", "1"), 20)
time.sleep(2)
old.kill(), standby.stop()
code, said = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
assert code == 0, said
standby.primary()
follow(depot)
assert isinstance(standby.call("COMMIT", "PUT", "second", "2"), int)
subprocess.run([BIN, "backup", f"127.0.0.1:{standby.port}", f"{TMP}/freight.backup"], check=True)
client = Client(standby.port)
assert all(isinstance(client("COMMIT", "PUT", f"cargo/{n}", n), int) for n in range(200))

assert depot.reaches(standby.call("VERSION")[0], 20)
code, said = old.tool("restore", "--from", f"{TMP}/freight.backup")
print(said)
old.start()
until(lambda: "fenced" in (old.status()["state"], standby.status()["state"]), 30)
time.sleep(3)
states = {node.name: node.status()["state"] for node in (old, standby)}
lost = depot.call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None)
finish(
    code == 6 and lost == 0,
    (
        f"restore exits {code} without --force; states {states}; the depot has lost {lost} of 200"
        " acknowledged commits"
    ),
)
