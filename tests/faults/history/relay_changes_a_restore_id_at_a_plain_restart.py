"""From a ship's first report on, its faulty relay puts a wrong epoch and a higher restore id in its
progress. The primary is then restarted. Nothing was promoted, restored or rolled back, so the ship must keep
its id. CONTROL=1 passes the reports on as they are.
"""
import json
import struct

from faults import CONTROL, put, read
from faulty_peer import faulty_relay
from rig import Node, finish, until
from wire import crc32c

REPORT = 7


def sealed(fields):
    return fields + struct.pack("<I", crc32c(fields))


def change(frame):
    for at in range(len(frame) - 37) if frame[0] & 63 == REPORT and lying else ():
        if frame[at] == 1 and frame[at : at + 38] == sealed(frame[at : at + 34]):
            (restore_id,) = struct.unpack_from("<Q", frame, at + 25)
            lie = frame[at : at + 9] + struct.pack("<Q", 12345) + frame[at + 17 : at + 25]
            lie += struct.pack("<QB", restore_id + 1, frame[at + 33])
            return [frame[:at] + sealed(lie) + frame[at + 38 :]]
    return [frame]


def listed():
    return [row["restore_id"] for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]]


primary, lying = Node("primary").init().primary(), not CONTROL
relay = faulty_relay(primary, lambda frame: [frame], change)
ship = Node("ship").follower(relay, "--source", relay)
assert ship.reaches(put(primary, "k", "v"), 60)
before = read(ship, "k")[1]
assert until(lambda: listed() == [before + lying] and not ship.status()["unvouched"], 60)
assert ship.reaches(put(primary, "k", "w"), 60)
primary.stop()
lying = False
read(primary.start(), "k", 60)
assert ship.reaches(put(primary, "k", "x"), 60)
until(lambda: read(ship, "k")[1] != before, 5)
after = read(ship, "k")[1]
finish(after == before, f"its restore id went from {before} to {after}")
