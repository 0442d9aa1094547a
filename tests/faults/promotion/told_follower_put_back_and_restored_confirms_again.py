"""With --sync-followers 1 the primary is cut off, and the standby is promoted without --force. The depot is
told, and follows the new primary. Its machine is then put back from a backup of both directories and given
`tidemark restore`. It comes up where it reaches only the old primary, which must acknowledge nothing.

CONTROL=1 leaves `restore` out.
"""
import time

from faults import CONTROL, Link, copy_out, promote, put
from rig import Err, Node, finish, until

old = Node("old").init().primary("--sync-followers", 1)
standby, depot = Node("standby"), Node("depot")
link = Link(old)
standby.follower(link.addr)
depot.follower(f"{link.addr},{standby.addr}")
version = put(old, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)
depot.stop()
put_back = copy_out(depot.dir, depot.state)
assert depot.start().reaches(put(old, "cargo", "stowed"), 20)
time.sleep(2)

link.cut, link.node = True, Node("nobody")
time.sleep(4)
code, said = promote(standby)
assert code == 0, said
standby.primary("--sync-followers", 1)
assert depot.reaches(put(standby, "cargo", "landed"), 20)
depot.stop()

put_back()
if not CONTROL:
    assert depot.tool("restore")[0] == 0
depot.follower(old.addr, "--source", old.addr)
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 15)
print(f"the old primary is {old.status()['state']}, and the depot's log ends:\n{depot.tail(6)}")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
