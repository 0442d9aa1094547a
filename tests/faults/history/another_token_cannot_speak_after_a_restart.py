"""A ship is off, and its primary restarts. The holder of another token then reports the ship as in step. The
primary must not believe it, and must still list the ship when that returns with a new token.
CONTROL=1 sends no report.
"""
import json
from pathlib import Path

from faults import CONTROL, put, read
from rig import TMP, Node, finish, until
from wire import call_as_relay, report, reports, send


def rows(name="aurora"):
    return [row for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"] if row["name"] == name]


primary = Node("primary").init().primary()
ship = Node("aurora").follower(primary.addr)
assert ship.reaches(put(primary, "k", "v"), 30)
ship_id = int(until(rows, 30)[0]["id"], 16)
ship.stop(), primary.stop()
read(primary.start(), "k", 30)
link = call_as_relay(primary, "other")
lie = report(ship_id, b"aurora", b"join").replace(b"join\0\0\3", b"join\0\0\4")
send(link, reports([lie] * (not CONTROL) + [report(77, b"marker")]))
assert until(lambda: rows("marker"), 30)
while_off = [row["state"] for row in rows()]

Path(f"{TMP}/join.token").write_bytes(primary.call("TOKEN", "ISSUE", "aurora-2"))
ship.start()
back = until(lambda: [(row["state"], row["token"]) for row in rows()] == [("in_step", "aurora-2")], 30)
finish(while_off == ["absent"] and back, f"while off it was {while_off}; it is back in its own row: {back}")
