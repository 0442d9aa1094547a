"""The holder of another token acts as a relay, and reports that a ship, which is off, is in step and has a
higher restore id. The primary's status must not show the ship as in step, and the ship must keep its restore
id when it starts, since nothing was restored, promoted or rolled back.
CONTROL=1 sends no report.
"""
import glob
import json
import struct
import time
from pathlib import Path

from command_rig import commit
from faults import CONTROL, read
from rig import Node, finish, until
from wire import call_as_relay, crc32c, progress, report, reports, send

primary = Node("primary").init().primary()
ship = Node("aurora").follower(primary.addr)
assert ship.reaches(commit(primary, "PUT", "cargo", 1), 30)
time.sleep(3)
before = read(ship, "cargo")[1]
ship.stop()


def states():
    return [
        row["state"]
        for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]
        if row["name"] == "aurora"
    ]


assert until(lambda: states() != ["in_step"], 30)
# Every whole follower is sent both: the id in the list of followers, and the point as its own.
witness = Path(glob.glob(f"{ship.state}/*.witness")[0]).read_bytes()
_, ship_id, point = max(struct.unpack_from("<Q16xQ16s", witness, slot * 4096 + 12) for slot in range(3))
fields = struct.pack("<BQ16sQB", 1, ship_id, point, before + 1000, 1)
row = report(ship_id, b"aurora", b"join").replace(
    progress(ship_id), fields + struct.pack("<I", crc32c(fields))
)
row = row.replace(b"join\0\0\3", b"join\0\0\4")  # in step
link = call_as_relay(primary, "other")
if not CONTROL:
    send(link, reports([row]))
time.sleep(1)
shown = states()
link.close()
assert ship.start().reaches(commit(primary, "PUT", "cargo", 2), 30)
time.sleep(2)
after = read(ship, "cargo")[1]
finish(
    after == before and "in_step" not in shown,
    f"while off, the ship was shown as {shown}; its restore id went from {before} to {after}",
)
