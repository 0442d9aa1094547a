"""On 0.5.0 a primary is restored from a backup. A ship follows it and sails. The primary is restored again,
which abandons the ship's last commit. All are upgraded, the primary is lost, and a depot is promoted.

The depot's history has the second restore, so the ship that returns must save its commit and follow, as it
does if nobody is promoted. CONTROL=1 makes both restores with this release.
"""
import glob
import time

from faults import CONTROL, promote, put
from pair_rig import back_up, restore, upgrade
from previous import PREVIOUS
from rig import Node, finish, until

OLD = [] if CONTROL else [PREVIOUS]
primary, depot, ship = Node("primary"), Node("depot"), Node("ship")
primary.program = depot.program = ship.program = OLD
primary.init().primary()
ship.follower(f"{primary.addr},{depot.addr}")
put(primary, "box", "BOOKED")
backup = back_up(primary)


def go_back():
    primary.stop()
    restore(primary, "--from", backup, "--force", "--patience", "1s")
    primary.start().call("TOKEN", "CONFIRM")


go_back()
assert ship.reaches(put(primary, "box", "ABANDONED"), 20)
ship.stop()
time.sleep(1)
go_back()

upgrade(primary)
depot.program = ship.program = []
assert depot.follower(primary.addr).reaches(put(primary, "box", "LOADED"), 20)
primary.kill()
assert promote(depot)[0] == 0
depot.primary().call("TOKEN", "CONFIRM")
version = put(depot, "box", "DELIVERED")

ship.start()
until(lambda: depot.status()["state"] == "fenced" or ship.reaches(version, 0), 20)
reply = depot.call("COMMIT", "PUT", "box", "RETURNED")
saved = glob.glob(f"{ship.dir}/abandoned/*.jsonl")
finish(
    isinstance(reply, int) and ship.reaches(reply, 20) and saved,
    f"the ship says {ship.status()['state']} and saved {len(saved)} files; a commit gets {reply}",
)
