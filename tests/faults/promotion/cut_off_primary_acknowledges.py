"""Without --sync-followers, a primary is cut off from its only follower, which is promoted without --force.
The old primary must not acknowledge commits that are then abandoned. CONTROL=1 mends the link first.
"""
import time

from faults import CONTROL, Link, promote, put, read
from rig import Err, Node, finish, until

primary = Node("primary").init().primary()
link = Link(primary)
standby = Node("standby").follower(link.addr)
assert standby.reaches(put(primary, "cargo", "old"), 20)
time.sleep(2)
link.cut = True
time.sleep(4)
code, said = promote(standby)
assert code == 0, said
read(standby.primary(), "cargo")
if CONTROL:
    link.cut = False
    until(lambda: primary.status()["state"] == "fenced", 30)
reply = primary.call("COMMIT", "PUT", "cargo", "new")
finish(isinstance(reply, Err), f"the replaced primary answers a commit with {reply}")
