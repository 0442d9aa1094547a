"""With --sync-followers 3, a commit waits because only `relay` and `ship` hold it, and the third follower is
down.

The relay's way to the primary becomes 3 s slow. The ship restarts and reaches the primary directly, under
another --name, as a container with a new host name does by default. It keeps its directory and its witness.
The commit should go on waiting, as should those that keep coming. CONTROL=1 leaves the delay out, and
HOW=same keeps the name.
"""
import os
import threading
import time

from faults import CONTROL, Link, put
from rig import Client, Node, finish

primary = Node("primary").init().primary("--sync-followers", 3)
link = Link(primary)
relay, depot = Node("relay").follower(link.addr), Node("depot").follower(primary.addr)
ship = Node("ship").follower(f"{relay.addr},{primary.addr}")
assert ship.reaches(put(primary, "cargo", 0), 20) and ship.status()["source"] == relay.addr
depot.stop()


def load():
    other = Client(primary.port)
    try:
        while True:
            other.send("COMMIT", "PUT", "other", 1)
            time.sleep(0.02)
    except OSError:
        pass


threading.Thread(target=load, daemon=True).start()
client = Client(primary.port, 20)
client.send("COMMIT", "PUT", "cargo", 1)
time.sleep(1)
version = primary.status()["version"]
assert ship.reaches(version, 5)
link.delay = 0 if CONTROL else 3
time.sleep(4)
ship.kill()
if os.environ.get("HOW") != "same":
    ship.name = "ship-2"
ship.follower(primary.addr)
try:
    reply = client.reply()
except OSError:
    reply = None
print("told that it is a clone:", "is a clone" in open(primary.log).read())
finish(not isinstance(reply, int), f"the reply to a commit that only two followers can hold is {reply}")
