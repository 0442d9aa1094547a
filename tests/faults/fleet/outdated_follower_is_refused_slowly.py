"""Followers of 0.1.0 and 0.2.0 outlive their primary's upgrade. Each must log why it is refused, keep
serving, dial seldom, and go on by delta once it is upgraded. TIDEMARK_OLD and TIDEMARK_PREVIOUS name those
releases. CONTROL=1 upgrades the followers at once.
"""
import os
import time
from pathlib import Path

import rig
from faults import CONTROL, put, read
from rig import BIN, Node, finish, until

SECONDS, wrong = 8, []
for variable in "TIDEMARK_OLD", "TIDEMARK_PREVIOUS":
    rig.BIN = os.environ[variable]
    primary, relay = Node(f"{variable}-primary").init().primary(), Node(f"{variable}-relay")
    ship = Node(f"{variable}-ship").follower(f"{primary.addr},{relay.addr}")
    assert ship.reaches(put(primary, "k", "before"), 30)
    before = read(ship, "k")
    primary.stop()
    rig.BIN = BIN
    read(primary.start(), "k")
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
        print(f"{variable}: {status['state']}, {rate:.0f} bytes a second\n{ship.tail(4)}")
        # One handshake takes over 2,000 bytes, and 0.2.0 makes one with its other address each minute.
        if rate > 1000 or status["state"] != "offline" or "Upgrade it" not in log.read_text():
            wrong.append(f"{variable} is not refused slowly and in words")
        rig.BIN = os.environ[variable]
        ship.kill()
        if read(ship.start(), "k") != before:
            wrong.append(f"{variable} stopped serving")
    ship.stop()
    rig.BIN = BIN
    assert ship.start().reaches(last, 30)
    _, restore_id, values = read(ship, "k")
    # An upgrade costs one restore id, as a reboot does.
    if ship.status()["snapshots_applied"] or values != [b"after"] or restore_id <= before[1]:
        wrong.append(f"{variable} did not go on by delta")
    for node in primary, relay, ship:
        node.kill()
finish(not wrong, "; ".join(wrong) or "both were refused, and went on once upgraded")
