"""A fleet of release 0.1.0 with --sync-followers 1 is being upgraded, followers first: the standby is done,
the depot and the primary are not. The primary is cut off, and the standby is promoted with --peers and
without --force. The depot's link to the old primary comes back before the new one starts. Either `promote`
exits 6, or the old primary acknowledges nothing.

CONTROL=1 gives the primary release 0.2.0, which sends its followers a list.
"""
import os
import time

import rig
from faults import CONTROL, Link, promote, put, read
from rig import Err, Node, finish, until

NEW, OLD = rig.BIN, os.environ["TIDEMARK_OLD"]
rig.BIN = os.environ["TIDEMARK_PREVIOUS"] if CONTROL else OLD
old = Node("old").init().primary("--sync-followers", 1)
link = Link(old)
rig.BIN = NEW
standby = Node("standby").follower(link.addr)
rig.BIN = NEW if os.environ.get("HOW") == "upgraded" else OLD
depot = Node("depot").follower(f"{link.addr},{standby.addr}")
rig.BIN = NEW
version = put(old, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)

link.cut = True
time.sleep(4)
code, said = promote(standby, "--peers", depot.addr)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(True, "promote exits 6")
assert code == 0, said
link.cut = False
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 15)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
