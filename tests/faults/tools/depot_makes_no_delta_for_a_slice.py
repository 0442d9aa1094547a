"""A depot with --pace is in step, and its link is up. A ship with a slice hands it a ticket.

"Any newer node can make the delta", so the ship must get to the depot's version. CONTROL=1 gives the depot no
pace.
"""
import time

from faults import CONTROL, put, read, sh
from group_rig import command
from pair_rig import restore
from rig import BIN, TMP, Node, finish


def address(node):
    return f"127.0.0.1:{node.port}"


primary, ship = Node("primary").init().primary(), Node("ship")
put(primary, "voyage/7/box", "BOOKED")
sh(BIN, "slice", "set", "aurora", "--prefix", "voyage/7/", "--address", address(primary))
sh(BIN, "token", "issue", "aurora", "--slice", "aurora", "--address", address(primary), "-o", f"{TMP}/token")
sh(BIN, "backup", address(primary), f"{TMP}/backup", "--slice", "aurora")
restore(ship, "--from", f"{TMP}/backup")
ship.args, ship.relays = ["follower", "--primary", Node("none").addr, "--token-file", f"{TMP}/token"], False
read(ship.start(), "voyage/7/box", 20)
sh(BIN, "delta", "ticket", address(ship), f"{TMP}/ticket")

depot = Node("depot").follower(primary.addr, *([] if CONTROL else ["--pace", "1s"]))
make = ["delta", "make", address(depot), f"{TMP}/ticket", f"{TMP}/delta"]
assert depot.reaches(put(primary, "voyage/7/box", "GATED"), 30)
time.sleep(3)
version = put(primary, "voyage/7/box", "LOADED")
assert depot.reaches(version, 30)

code, said = command(*make)
if code == 0:
    sh(BIN, "delta", "apply", address(ship), f"{TMP}/delta")
reached = read(ship, "voyage/7/box")[0]
finish(
    reached == version,
    f"the depot has version {version}, the ship {reached}; delta make exits {code}: {said}",
)
