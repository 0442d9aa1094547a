"""The disk of a pair's primary hangs, so it answers but takes no commit. The standby must say so, and
`takeover` there must get commits going. Needs `unshare -m`.
"""
from faults import Disk, own_mounts, sh

own_mounts()
import atexit

from group_rig import Pair, takeover
from rig import Node, finish, until

disk = Disk("disk", 64)
pair = Pair(nodes=[Node("m1", disk.root).init(), Node("m2")])
primary, standby = pair.members
assert isinstance(primary.call("COMMIT", "PUT", "cargo", "aboard"), int)
sh("fsfreeze", "-f", disk.root)
atexit.register(sh, "fsfreeze", "-u", disk.root)
primary.call("COMMIT", "PUT", "scan", "1", timeout=2)
assert until(lambda: "takeover" in standby.status()["state_reason"], 30), pair.describe()
print("takeover:", *takeover(standby))
reply = standby.call("COMMIT", "IF", "cargo", "aboard", "PUT", "cargo", "landed")
finish(isinstance(reply, int), f"the member with a sound disk answers a commit with {reply}")
