"""A relay follows a depot that has --pace, and is in step. It must make a backup of a slice, and a delta for
that ship's ticket, and the depot must then have its pace again. CONTROL=1 gives the depot no pace.
"""
from faults import CONTROL, put, read, sh
from group_rig import command
from pair_rig import restore
from rig import BIN, TMP, Node, finish, until


def address(node):
    return f"127.0.0.1:{node.port}"


primary, ship = Node("primary").init().primary(), Node("ship")
put(primary, "voyage/7/box", "BOOKED")
sh(BIN, "slice", "set", "aurora", "--prefix", "voyage/7/", "--address", address(primary))
sh(BIN, "token", "issue", "aurora", "--slice", "aurora", "--address", address(primary), "-o", f"{TMP}/token")
depot = Node("depot").follower(primary.addr, *([] if CONTROL else ["--pace", "2s"]))
relay = Node("relay").follower(depot.addr, "--source", depot.addr)
assert relay.reaches(put(primary, "voyage/7/box", "GATED"), 60)

code, said = command("backup", address(relay), f"{TMP}/backup", "--slice", "aurora")
if code != 0:
    finish(False, f"backup exits {code}: {said}")
restore(ship, "--from", f"{TMP}/backup")
ship.args, ship.relays = ["follower", "--primary", Node("none").addr, "--token-file", f"{TMP}/token"], False
assert read(ship.start(), "voyage/7/box", 60)[2] == [b"GATED"]
sh(BIN, "delta", "ticket", address(ship), f"{TMP}/ticket")

version = put(primary, "voyage/7/box", "LOADED")
assert relay.reaches(version, 60)
code, said = command("delta", "make", address(relay), f"{TMP}/ticket", f"{TMP}/delta")
if code == 0:
    sh(BIN, "delta", "apply", address(ship), f"{TMP}/delta")
reached = read(ship, "voyage/7/box")[0]
assert CONTROL or until(lambda: depot.status()["pace_ms"] == 2000, 30)
finish(
    reached == version,
    f"the relay has version {version}, the ship {reached}; delta make exits {code}: {said}",
)
