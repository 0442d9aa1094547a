"""With --sync-followers 1 the primary is cut off, and the standby is promoted without --force. The depot runs
release 0.2.0, and answers `promote`. Nothing restarts. The depot's link to the old primary comes back before
the new one starts. Either `promote` exits 6, or the old primary acknowledges nothing.

CONTROL=1 gives the depot this release.
"""
import os
import time

import rig
from faults import CONTROL, Link, promote, put, read
from rig import Err, Node, finish, until

NEW = rig.BIN
old = Node("old").init().primary("--sync-followers", 1)
link = Link(old)
standby = Node("standby").follower(link.addr)
rig.BIN = NEW if CONTROL else os.environ["TIDEMARK_PREVIOUS"]
depot = Node("depot").follower(f"{link.addr},{standby.addr}")
rig.BIN = NEW
version = put(old, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)

link.cut = True
time.sleep(4)
code, said = promote(standby)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(not CONTROL, "promote exits 6")
link.cut = False
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 15)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
