"""A lone primary is cut off from its only follower, which is promoted. It cannot know, and acknowledges a
commit. The new primary must call that version abandoned, and the old one must be fenced for good once the
link is back. CONTROL=1 mends the link first.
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
assert isinstance(reply, Err) if CONTROL else standby.call("WAITVERSION", reply, 0).startswith("ABANDONED")
link.cut = False
assert until(lambda: primary.status()["state"] == "fenced", 30)
standby.stop(), primary.kill()
reply = primary.start().call("COMMIT", "PUT", "cargo", "newer")
finish(str(reply).startswith("FENCED"), f"the replaced primary answers a commit with {reply}")
