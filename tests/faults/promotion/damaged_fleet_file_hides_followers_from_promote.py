"""With --sync-followers 1, a ship confirms 200 commits while the standby is down, and goes offline. The
primary is restarted, and one sector of its file `fleet` is bad. The standby returns on a slow link, and the
primary is lost before it has caught up. `promote` must refuse, as it has no word of the ship. CONTROL=1
leaves the sector alone.
"""
import os
import time

from rig import TMP, Client, Node, finish

primary, standby, ship = Node("primary").init(), Node("standby"), Node("ship")
addresses = f"{primary.addr},{standby.addr}"
primary.primary("--sync-followers", 1), standby.follower(addresses, "--max-rate", "200kB"), ship.follower(
    addresses
)
first = primary.call("COMMIT", "PUT", "first", "1")
assert standby.reaches(first, 20) and ship.reaches(first, 20)
time.sleep(3)
standby.stop()
client = Client(primary.port)
for i in range(200):
    assert isinstance(client("COMMIT", "PUT", f"k{i:03}", os.urandom(50000)), int)
ship.stop(), primary.stop()
if not os.environ.get("CONTROL"):
    with open(f"{primary.dir}/fleet", "r+b") as file:
        file.write(os.urandom(min(512, os.path.getsize(file.name))))
primary.start(), standby.start(), time.sleep(5)
status = primary.status()
print(
    "the primary:",
    status["state"],
    repr(status["state_reason"]),
    *(line for line in open(primary.log) if " warning " in line),
)
primary.kill(), time.sleep(3), standby.stop()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key", "--patience", "3s")
print(f"promote: exit {code}: {said}")
if code != 0:
    finish(code == 6, f"refused with exit {code}")
standby.primary(), ship.start()
assert ship.reaches(standby.call("COMMIT", "PUT", "after", "1"), 30)
kept = [
    len(node.call("RANGE", "k", "l", "LIMIT", 100)[2]) // 2 + len(node.call("RANGE", "k100", "l")[2]) // 2
    for node in (standby, ship)
]
finish(
    kept[0] == 200,
    (
        f"exit 0 without --force; of 200 confirmed commits the new primary has {kept[0]}, and the ship now"
        f" {kept[1]}"
    ),
)
