"""With --sync-followers 2, a commit waits because only `ship` holds it (`depot` has a long --pace).

The ship's container is made anew: it keeps its data, and has an empty state directory and another name, as a
new host name gives it by default. The commit should go on waiting. CONTROL=1 keeps the name.
"""
import shutil
import time

from faults import CONTROL, put
from rig import Client, Node, finish

primary = Node("primary").init().primary("--sync-followers", 2)
ship, depot = Node("ship").follower(primary.addr), Node("depot").follower(primary.addr)
put(primary, "cargo", 0)
depot.stop()
depot.follower(primary.addr, "--pace", "1h")
primary.call("COMMIT", "PUT", "cargo", 1, timeout=2)
client = Client(primary.port, 15)
client.send("COMMIT", "PUT", "cargo", 2)
time.sleep(1)
version = primary.status()["version"]
assert ship.reaches(version, 5) and depot.status()["version"] < version
ship.kill()
shutil.rmtree(ship.state)
ship.name = "ship" if CONTROL else "ship-2"
ship.start()
try:
    reply = client.reply()
except OSError:
    reply = None
holders = [node.name for node in (ship, depot) if node.status()["version"] >= version]
finish(
    not isinstance(reply, int) or len(holders) == 2,
    f"the commit's reply is {reply}, and it is held by {holders}",
)
