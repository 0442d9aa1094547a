"""A second `promote` of a directory asks nobody, jumps anew, and so deposes the primary that is running.

The primary dies. Standby one is promoted and started, but its machine goes down before any commit. Standby
two is promoted, and takes 200 commits, which a depot gets.
Standby one's machine comes back, and the documented procedure is run on it again: `promote`, then start.
`promote` must exit 6, as a primary is running; in any case the 200 commits must stay.
CONTROL=1 leaves the second `promote` out, and only starts the node, which is then fenced.
"""
import os
import time

from rig import TMP, Client, Node, finish, until

CONTROL = os.environ.get("CONTROL")
primary, one, two, depot = Node("primary").init(), Node("one"), Node("two"), Node("depot")
addresses = f"{primary.addr},{one.addr},{two.addr}"
key = ("--key-file", f"{TMP}/primary.key")
primary.primary()
for node in (one, two, depot):
    node.follower(addresses)
first = primary.call("COMMIT", "PUT", "first", "1")
assert all(node.reaches(first, 20) for node in (one, two, depot))
time.sleep(2)
primary.kill()
time.sleep(1)

one.stop()
assert one.tool("promote", "--force", *key)[0] == 0
one.primary()
assert all(node.reaches(one.call("VERSION")[0], 30) for node in (two, depot))
time.sleep(2)
one.kill()
time.sleep(1)

two.stop()
code, said = two.tool("promote", "--force", *key)
assert code == 0, said
two.primary()
client = Client(two.port)
acknowledged = [client("COMMIT", "PUT", f"cargo/{n}", n) for n in range(200)]
assert all(isinstance(version, int) for version in acknowledged), acknowledged[0]

assert depot.reaches(acknowledged[-1], 30)
code = None
if not CONTROL:
    code, said = one.tool("promote", "--force", *key)
    print(f"the second promote exits {code}: {said}")
one.start()
until(lambda: two.status()["state"] == "fenced" or one.status()["state"] == "fenced", 30)
time.sleep(3)
states = {node.name: node.status()["state"] for node in (one, two)}
lost = depot.call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None)
finish(
    code != 0 and lost == 0 and states["two"] == "serving",
    f"promote exits {code}; states {states}; the depot has lost {lost} of 200 acknowledged commits",
)
