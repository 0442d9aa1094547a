"""The device of a pair's primary fails one sync of the group's entries, and works again. That member takes no
more commits until it is restarted. So it must say `failed`, which is what the alert TidemarkWritesFailed
reads, and not `serving`, which means that it takes commits.
CONTROL=1 gives a single primary the same fault.
"""
from faults import CONTROL, own_mounts

own_mounts()
import os

from thin_disk import ThinDisk
from group_rig import Pair
from rig import Err, Node, finish, until

disk = ThinDisk(200)
node = Node("m1", disk.root).init()
if CONTROL:
    node.primary()
else:
    assert Pair(nodes=[node, Node("m2")]).primary() is node
assert isinstance(node.call("COMMIT", "PUT", "cargo", "loaded"), int)
with disk.pool_full():
    assert isinstance(node.call("COMMIT", "PUT", "scan", os.urandom(2 << 20)), Err)
assert until(lambda: "cannot sync" in node.tail(20), 10)

right = until(
    lambda: node.status()["state"] == "failed"
    or isinstance(node.call("COMMIT", "PUT", "cargo", "sent"), int),
    30,
    1,
)
status = node.status()
finish(right, f"it says `{status['state']}`, because: {status.get('state_reason')}")
