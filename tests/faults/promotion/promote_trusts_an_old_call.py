"""`promote` takes a call from an earlier outage as word of a follower, and abandons commits that it
confirmed.

A primary with --sync-followers 1 feeds a standby and a depot. For maintenance the primary is stopped, and
then the standby. The primary is started again, and the depot confirms 200 commits. The primary is killed, and
the standby is promoted without --force while the depot is running. That must exit 6, or keep the commits.
CONTROL=1 stops the standby before the primary, so it has noted no call of the depot.
DEPOT_RELAYS=1 gives the depot a fleet address, and has it down during the promotion.
"""
import os
import subprocess
import time

from rig import BIN, TMP, Client, Node, finish

CONTROL, RELAYS = os.environ.get("CONTROL"), os.environ.get("DEPOT_RELAYS")
primary, standby, depot = Node("primary").init(), Node("standby"), Node("depot")
addresses = f"{primary.addr},{standby.addr}"
primary.primary("--sync-followers", 1)
standby.follower(addresses)


def start_depot():
    if RELAYS:
        return depot.follower(addresses)
    depot.proc = subprocess.Popen(
        [
            BIN,
            "follower",
            depot.dir,
            "--state-dir",
            depot.state,
            "--name",
            "depot",
            "--listen",
            f"127.0.0.1:{depot.port}",
            "--primary",
            addresses,
            "--token-file",
            f"{TMP}/join.token",
        ],
        stdout=open(depot.log, "ab"),
        stderr=subprocess.STDOUT,
    )


start_depot()
first = primary.call("COMMIT", "PUT", "first", "1")
assert standby.reaches(first, 20) and depot.reaches(first, 20)
time.sleep(2)

for node in (standby, primary) if CONTROL else (primary, standby):
    node.stop()
    time.sleep(3)
primary.start()
client = Client(primary.port)
acknowledged = [client("COMMIT", "PUT", f"cargo/{n}", n) for n in range(200)]
assert all(isinstance(version, int) for version in acknowledged), acknowledged[0]
time.sleep(2)
primary.kill()
print("the depot holds", depot.call("VERSION")[0], "and the last acknowledged version is", acknowledged[-1])
if RELAYS:
    depot.kill()

code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key")
print(f"promote exits {code}: {said}")
if code != 0:
    finish(code == 6, f"promote exits {code}")
standby.primary()
if RELAYS:
    start_depot()
depot.reaches(standby.call("VERSION")[0], 20)
keys = [f"cargo/{n}" for n in range(200)]
lost = [node.call("READ", *keys)[2].count(None) for node in (standby, depot)]
finish(
    lost == [0, 0],
    (
        f"promote exits 0 without --force; of 200 acknowledged commits the new primary lacks {lost[0]}, the"
        f" depot {lost[1]}"
    ),
)
