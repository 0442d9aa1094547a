"""The fleet's disk image was made from the standby. The standby is promoted, and forms a pair with a depot
that was set up from that image. The depot must confirm a commit, and have it after a takeover. CONTROL=1
leaves the state directory out of the image.
"""
import time

from faults import CONTROL, promote, put, read, sh
from group_rig import Pair, takeover
from rig import Node, finish

old, standby, depot = Node("old").init().primary(), Node("standby"), Node("depot")
assert standby.follower(old.addr).reaches(put(old, "cargo", 0), 20)
time.sleep(2)
standby.stop()
sh("cp", "-a", standby.dir, depot.dir)
CONTROL or sh("cp", "-a", standby.state, depot.state)
# A witness follows a directory that seems to have moved.
sh("mv", standby.dir, f"{standby.dir}.aside")
depot.follower(old.addr).stop()
sh("mv", f"{standby.dir}.aside", standby.dir)
assert standby.start().reaches(put(old, "cargo", 1), 20)
old.kill()
code, said = promote(standby)
assert code == 0, said
assert Pair(nodes=(standby, depot)).primary() is standby
put(standby, "cargo", 2)
standby.kill()
code, said = takeover(depot)
finish(code == 0 and read(depot, "cargo")[2] == [b"2"], f"takeover exits {code}: {said}")
