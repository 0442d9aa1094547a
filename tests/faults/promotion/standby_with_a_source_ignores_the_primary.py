"""A standby that had --source never dials its --primary: `promote` exits 0 beside it, and it is never fenced.

The standby has `--primary PRIMARY --source RELAY`. The relay's link to the primary is cut; the standby can
reach the primary throughout. `promote` without --force must exit 6, since the primary runs. Once the standby
runs as a primary, it must fence the old one. CONTROL=1 leaves --source out, and cuts the same link; the
promotion is then forced.
"""
import os
import time

from fronts import Cable
from rig import TMP, Client, Node, finish

primary, relay, standby = Node("primary").init(), Node("relay"), Node("standby")
link = Cable(primary.fleet)
primary.primary()
relay.follower(f"{link.addr},{standby.addr}")
standby.follower(primary.addr, *(() if os.environ.get("CONTROL") else ("--source", relay.addr)))
first = primary.call("COMMIT", "PUT", "first", "1")
assert relay.reaches(first, 20) and standby.reaches(first, 20)
time.sleep(3)
link.cut()
standby.stop()
client, keys = Client(primary.port), [f"cargo/{n}" for n in range(200)]
assert all(isinstance(client("COMMIT", "PUT", key, "aboard"), int) for key in keys)
time.sleep(5)
code, said = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
print(f"promote exits {code}: {said}")
if code != 0:
    assert standby.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--abandon")[0] == 0
print(
    "the new primary lacks",
    standby.primary().call("READ", *keys)[2].count(None),
    "of 200 acknowledged commits",
)
doomed, end = 0, time.time() + 45
time.sleep(2)
while time.time() < end and isinstance(primary.call("COMMIT", "PUT", f"doomed/{doomed}", "aboard"), int):
    doomed += 1
    time.sleep(0.1)
state = primary.status()["state"]
finish(
    code == 6 and state == "fenced",
    (
        f"promote exits {code} beside a primary that it can reach; that one is {state}, and took"
        f" {doomed} commits beside its successor"
    ),
)
