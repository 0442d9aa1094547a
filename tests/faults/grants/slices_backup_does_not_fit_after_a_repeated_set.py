"""A slice is newer than the backup that the primary is restored from. The operator repeats `slice set` and
confirms, and the ship goes on by its link. Later the ship's disk is replaced, and it is seeded by
`backup --slice`. It must start with its token.

CONTROL=1 takes the primary's backup after the slice was defined.
"""
from command_rig import at, commit, do, nowhere, value
from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import TMP, Node, finish

old = Node("old").init().primary()
version = commit(old, "PUT", "own/1", "cargo")
if not CONTROL:
    do("backup", at(old), f"{TMP}/backup")
set_slice(old, "aurora", "own/")
if CONTROL:
    do("backup", at(old), f"{TMP}/backup")
token = issue(old, "aurora", "aurora")
ship = follow(new_ship("ship"), old.addr, token)
assert ship.reaches(version, 30)
ship.stop()
old.kill()

new = Node("new")
assert new.tool("restore", "--from", f"{TMP}/backup")[0] == 0
assert new.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "1s")[0] == 0
commit(new.primary(), "PUT", "own/2", "cargo")
set_slice(new, "aurora", "own/")
do("token", "confirm", "--address", at(new))
version = commit(new, "PUT", "own/3", "cargo")
assert follow(ship, new.addr, token).reaches(version, 30)
ship.stop()

do("backup", at(new), f"{TMP}/seed", "--slice", "aurora")
rebuilt = new_ship("rebuilt")
assert rebuilt.tool("restore", "--from", f"{TMP}/seed")[0] == 0
serves = follow(rebuilt, nowhere(), token).reaches(version, 10)
finish(serves, f"the seeded ship says {value(rebuilt, 'own/3') if serves else rebuilt.tail(1)}")
