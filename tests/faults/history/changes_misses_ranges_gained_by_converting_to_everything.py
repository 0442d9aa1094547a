"""A client on a ship keeps one `since` for all that the ship holds. The ship is moved to the whole database
with `--convert-to everything`. CHANGES for a range that it gained must answer OUTSIDE, or bring its keys.
That must last through later commits, a crash and its promotion, and the range that it always had must go on.

CONTROL=1 converts the ship to a slice that has every key.
"""
from command_rig import at, commit, do, set_all, value
from faults import CONTROL, promote
from rig import Err, Node, finish
from ship_rig import follow, issue, new_ship, set_slice

primary = Node("primary").init().primary()
version = set_all(primary, "next/", 500, "cargo")
set_slice(primary, "aurora", "own/")
do("slice", "set", "all", "--range", "", "", "--address", at(primary))
ship = follow(new_ship("ship"), primary.addr, issue(primary, "aurora", "aurora"))
assert ship.reaches(version, 60)
since = ship.call("CHANGES", 0, "own/", "own0")[0]


def check(when):
    assert ship.reaches(version, 60) and value(ship, "next/0000") == b"cargo"
    reply = ship.call("CHANGES", since, "next/", "next0")
    if isinstance(reply, Err):
        if not reply.startswith("OUTSIDE"):
            finish(False, f"{when}: {reply}")
    elif (puts := sum(operation[0] == b"PUT" for operation in reply[2])) != 500:
        finish(False, f"{when}, CHANGES gives no error and {puts} of the gained range's 500 keys")
    for asked in ((since, "own/", "own0"), (0, "next/", "next0"), (version, "next/", "next0")):
        if isinstance(reply := ship.call("CHANGES", *asked), Err):
            finish(False, f"{when}, CHANGES {asked} is refused: {reply}")


ship.stop()
version = commit(primary, "PUT", "own/1", "cargo")
wider = "all" if CONTROL else None
follow(ship, primary.addr, issue(primary, "aurora-2", wider), "--convert-to", wider or "everything")
check("after the conversion")
version = commit(primary, "PUT", "own/2", "cargo")
check("after a commit")
ship.kill()
version = commit(primary, "PUT", "own/3", "cargo")
ship.start()
check("after a crash")
if not CONTROL:
    primary.kill()
    ship.stop()
    assert promote(ship)[0] == 0
    version = commit(ship.primary(), "PUT", "own/4", "cargo")
    check("after its promotion")
    ship.stop()
    version = commit(ship.start(), "PUT", "own/5", "cargo")
    check("after its restart as the primary")
finish(True, "the gained range is refused, and the kept one goes on")
