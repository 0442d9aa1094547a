"""A ship is sold and its slice removed. The name is used again for another ship, of 0.5.0, with other ranges.
A promotion misses both changes, and the operator confirms without repeating them, so the sold ship has its
old ranges again, as the limits say. The new ship then sends a ticket. The sold ship must not get the new
ship's ranges, which no command ever gave to its token.

CONTROL=1 hands in no ticket.
"""
from command_rig import at, commit, do, run, value
from ship_rig import follow, issue, new_ship, ranges, set_slice
from faults import CONTROL
from previous import PREVIOUS
from rig import TMP, Node, finish, until

old = Node("old").init().primary()
version = commit(old, "PUT", "first/1", "cargo", "PUT", "second/1", "another customer's cargo")
set_slice(old, "aurora", "first/")
token = issue(old, "sold", "aurora")
do("backup", at(old), f"{TMP}/backup")
do("slice", "remove", "aurora", "--address", at(old))
set_slice(old, "aurora", "second/")
ship = new_ship("ship")
ship.program = [PREVIOUS]
assert follow(ship, old.addr, issue(old, "bought", "aurora")).reaches(version, 30)
old.kill()

new = Node("new")
assert new.tool("restore", "--from", f"{TMP}/backup")[0] == 0
assert new.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "1s")[0] == 0
commit(new.primary(), "PUT", "first/2", "cargo")
do("token", "confirm", "--address", at(new))
if not CONTROL:
    do("delta", "ticket", at(ship), f"{TMP}/ticket")
    run("delta", "make", at(new), f"{TMP}/ticket", f"{TMP}/delta", "--slice", "aurora")
sold = follow(new_ship("sold"), new.addr, token)
leaked = until(lambda: isinstance(value(sold, "second/1"), bytes), 10)
finish(not leaked, f"the sold ship has {ranges(sold)}, and reads {str(value(sold, 'second/1'))[:40]}")
