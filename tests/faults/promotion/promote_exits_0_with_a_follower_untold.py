"""`promote` exits 0 although a follower that it counted was never told, and the old primary then acknowledges
commits under --sync-followers that are abandoned.

A primary with --sync-followers 1 feeds a standby and a ship. The primary is cut off from both, and the
standby is promoted without --force. The ship answers the survey, and crashes while that still waits for the
primary's address. It starts again where it can reach only the old primary. Unless `promote` refused, the old
primary must acknowledge nothing.
CONTROL=1 has the ship crash after `promote` has ended.
SHIP=FILE is as the control, with the ship on that build of an earlier release.
"""
import os
import threading
import time

import rig
from faults import CONTROL, Link, put
from rig import TMP, Node, finish, until

OLD = os.environ.get("SHIP")
primary, standby, ship = Node("primary").init(), Node("standby"), Node("ship")
standbys_way, ships_way, to_standby = Link(primary), Link(primary), Link(standby)
primary.primary("--sync-followers", 1)
standby.follower(standbys_way.addr, "--advertise", to_standby.addr)
new, rig.BIN = rig.BIN, OLD or rig.BIN
ship.follower(f"{ships_way.addr},{to_standby.addr}")
rig.BIN = new
first = put(primary, "first", 1)
assert standby.reaches(first, 20) and ship.reaches(first, 20)
time.sleep(2)
standbys_way.cut = ships_way.cut = to_standby.cut = True
time.sleep(3)
standby.stop()
if not CONTROL and not OLD:
    threading.Timer(2, ship.kill).start()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key")
print(f"promote exits {code}: {said}")
if code != 0:
    finish(code == 6, f"promote exits {code}")
ship.kill()
standby.primary()
ships_way.cut = False
rig.BIN = OLD or new
ship.start()
time.sleep(3)

acknowledged = []
for key in (f"cargo/{n}" for n in range(200)):
    if not isinstance(primary.call("COMMIT", "PUT", key, "aboard", timeout=8), int):
        break
    acknowledged.append(key)
standbys_way.cut = to_standby.cut = False
assert until(lambda: primary.status()["state"] == "fenced", 30)
assert ship.reaches(standby.call("VERSION")[0], 30)
lost = [node.call("READ", "first", *acknowledged)[2].count(None) for node in (standby, ship)]
finish(
    lost == [0, 0],
    f"promote exits 0; the old primary then acknowledged {len(acknowledged)} commits, of which the new one"
    f" lacks {lost[0]}, the ship {lost[1]}",
)
