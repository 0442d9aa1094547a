"""A group of four loses its primary during `group remove`. Only the removed member has the entry, and nobody
ever takes over.

The links to m2 and m3 fail for a moment, in which m4 is removed and the primary is killed. Then all links
work, and three of the four run, two of the three that were to remain. One must take over.
CONTROL=1 leaves the removal out, and sends a commit in its place.
"""
import os
import time

from fronts import Cable
from group_rig import Group
from rig import Client, Node, finish

group = Group(1)
primary, links = group.members[0], []
for name in ("m2", "m3"):
    node = Node(name)
    links.append(Cable(node.fleet))
    group.enlist(node, "--advertise", links[-1].addr)
group.enlist(Node("m4"))
assert group.whole() and group.primary() is primary
assert isinstance(primary.call("COMMIT", "PUT", "cargo", "aboard"), int)
time.sleep(1)
client = Client(primary.port)
for link in links:
    link.cut()
client.send(*(("COMMIT", "PUT", "more", "cargo") if os.environ.get("CONTROL") else ("GROUP", "REMOVE", "m4")))
time.sleep(0.2)
primary.kill()
for link in links:
    link.up = True
began = time.time()
successor = group.primary(30)
if not successor:
    group.describe()
    for member in group.members[1:]:
        member.stop()
        member.start()
    successor = group.primary(15)
finish(
    bool(successor),
    (
        f"{successor.name} took over after {time.time() - began:.1f} s"
        if successor
        else (
            "three of four members run, and none has taken over in 30 s, nor in 15 s after all three were"
            " restarted"
        )
    ),
)
