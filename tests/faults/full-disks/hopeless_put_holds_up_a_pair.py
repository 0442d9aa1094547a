"""A client of a pair keeps sending a put that is too large for the disks. Only the first may wait for room,
and briefly, since all other commits wait behind it. A small DELRANGE in between must not bring that wait
back. CONTROL=1 sends them to a single primary.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import os
import time

from group_rig import Pair
from rig import TMP, Client, Node, finish

nodes = [Node(name, Disk(name, 14).root) for name in "ab"]
for node in nodes:
    node.state = f"{TMP}/{node.name}.state"
nodes[0].init()
client = Client((nodes[0].primary() if CONTROL else Pair(nodes=nodes).primary()).port)
photo = os.urandom(6 << 20)


def seconds_to_refuse():
    start = time.time()
    assert str(reply := client("COMMIT", "PUT", "photo", photo)).startswith("NOSPACE"), reply
    return time.time() - start


first, again = [], []
for _ in range(4):
    puts = [word for number in range(200) for word in ("PUT", f"k{number:03}", os.urandom(500))]
    assert isinstance(client("COMMIT", *puts), int)
    time.sleep(0.6)
    first.append(seconds_to_refuse())
    assert isinstance(client("COMMIT", "DELRANGE", "k000", "k002"), int)
    again.append(seconds_to_refuse())
# The waits that must not happen take at least 3 s and 0.5 s, so the quickest try tells.
finish(
    min(first) < 2.9 and min(again) < 0.49,
    f"NOSPACE took at least {min(first):.2f} s, and {min(again):.2f} s after a small delete",
)
