"""An outdated follower outlives its primary's upgrade. It must log why it is refused, keep serving, dial
seldom, and go on by delta once it is upgraded. CONTROL=1 upgrades the follower at once.
"""
import time
from pathlib import Path

from faults import CONTROL, put, read
from pair_rig import must, upgrade
from previous import outdated
from rig import Node, finish, until

SECONDS = 8
primary, relay, ship = Node("primary"), Node("relay"), Node("ship")
primary.program = ship.program = [outdated()]
primary.init().primary()
assert ship.follower(f"{primary.addr},{relay.addr}").reaches(put(primary, "k", "before"), 30)
before = read(ship, "k")
read(upgrade(primary), "k")
last = put(primary, "k", "after")
assert relay.follower(primary.addr).reaches(last, 30)
if not CONTROL:
    log = Path(ship.log)
    assert until(lambda: "until it is upgraded" in log.read_text(), 30), log.read_text()
    first, began = ship.status(), time.time()
    time.sleep(SECONDS)
    status = ship.status()
    rate = sum(status[each] - first[each] for each in ("fleet_bytes_sent", "fleet_bytes_received"))
    rate /= time.time() - began
    print(f"{status['state']}, {rate:.0f} bytes a second\n{ship.tail(4)}")
    # One handshake takes over 2,000 bytes.
    must(rate <= 1000 and status["state"] == "offline", "it is not refused slowly")
    must("Upgrade it" in log.read_text(), "it is not refused in words")
    ship.kill()
    must(read(ship.start(), "k") == before, "it stopped serving")
assert upgrade(ship).reaches(last, 30)
_, restore_id, values = read(ship, "k")
finish(
    not ship.status()["snapshots_applied"] and values == [b"after"] and restore_id == before[1],
    f"it read {before}, and once upgraded {read(ship, 'k')}",
)
