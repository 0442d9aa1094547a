"""With --sync-followers 1 the primary is cut off, and the standby is promoted without --force. The depot is
told. It loses its data directory, and comes up where it reaches only the old primary, for which it rightly
confirms nothing. A new follower then joins the old primary. That must acknowledge nothing.

CONTROL=1 starts no new follower.
"""
import shutil
import time

from faults import CONTROL, Link, promote, put, read
from rig import Err, Node, finish, until

old = Node("old").init().primary("--sync-followers", 1)
link = Link(old)
standby = Node("standby").follower(link.addr)
depot = Node("depot").follower(link.addr)
version = put(old, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)

link.cut, link.node = True, Node("nobody")
time.sleep(4)
code, said = promote(standby)
assert code == 0, said
depot.stop()
read(standby.primary(), "cargo")
shutil.rmtree(depot.dir)
depot.follower(old.addr)
if not CONTROL:
    Node("newcomer").follower(old.addr)
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 15)
print(f"the old primary is {old.status()['state']}, and the depot's log ends:\n{depot.tail(3)}")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
