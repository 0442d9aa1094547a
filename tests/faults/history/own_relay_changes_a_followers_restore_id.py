"""A ship's own faulty relay raises the restore id in the ship's reports. Nothing was restored or rolled back,
so the ship must keep its id across a restart. CONTROL=1 passes the reports on as they are.
"""
import json
import struct

from faults import CONTROL, put, read
from faulty_peer import faulty_relay
from rig import Node, finish, until
from wire import crc32c

REPORT, lies = 7, []


def change(frame):
    for begin in lies if frame[0] & 63 == REPORT else ():
        if (at := frame.find(begin)) >= 0 and not CONTROL:
            fields = frame[at : at + 25] + struct.pack("<QB", before + 1, 1)
            return [frame[:at] + fields + struct.pack("<I", crc32c(fields)) + frame[at + 38 :]]
    return [frame]


def rows():
    return json.loads(primary.call("STATUS", "FLEET"))["fleet"]


primary = Node("primary").init().primary()
relay = faulty_relay(primary, lambda frame: [frame], change)
ship = Node("ship").follower(relay, "--source", relay)
assert ship.reaches(put(primary, "k", "v"), 60)
before = read(ship, "k")[1]
lies.append(struct.pack("<BQ", 1, int(until(rows, 60)[0]["id"], 16)))
assert until(lambda: rows()[0]["restore_id"] == before + (not CONTROL), 60)
lies.clear()
ship.stop()
read(ship.start(), "k", 60)
assert until(lambda: not ship.status()["unvouched"], 60)
after = read(ship, "k")[1]
finish(after == before, f"its restore id went from {before} to {after}")
