"""With --sync-followers 1 the primary is killed, and the standby is promoted without --force. A follower of
release 0.2.0 and the old primary restart before the new one starts. They must not acknowledge a commit that
is then abandoned. If `promote` refuses, it must pass once the follower is upgraded, and the same holds then.
CONTROL=1 gives the follower this release.
"""
import os
import time

import rig
from faults import CONTROL, promote, put, read
from rig import Node, finish

NEW = rig.BIN
upgraded = CONTROL


def start_depot():
    rig.BIN = NEW if upgraded else os.environ["TIDEMARK_PREVIOUS"]
    depot.follower(f"{primary.addr},{standby.addr}")
    rig.BIN = NEW


primary = Node("primary").init().primary("--sync-followers", 1)
standby, depot = Node("standby").follower(primary.addr), Node("depot")
start_depot()
version = put(primary, "cargo", "old")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3), primary.kill()
code, said = promote(standby)
if code == 6 and not upgraded:
    assert '"depot" runs an older release' in said, said
    upgraded = True
    depot.stop(), start_depot()
    read(depot, "cargo")
    code, said = promote(standby)
assert code == 0, said
depot.stop(), start_depot()
read(primary.start(), "cargo", 3)
reply = primary.call("COMMIT", "PUT", "cargo", "new", timeout=8)
finish(not isinstance(reply, int), f"the replaced primary answers a commit with {reply}")
