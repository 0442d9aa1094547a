"""A booking is cancelled, and a client reads the slot as free. The primary is lost, and the promoted follower
lacks the cancellation, so the booking stands. The client's `IFUNWRITTEN slot VERSION` names an abandoned
version, and must not overwrite a booking that it never saw. RESTORE=1 restores a backup instead of promoting.
CONTROL=1 lets the follower have every commit, and books the slot again afterwards.
"""
import os

from command_rig import at, commit, do, value
from faults import CONTROL, promote, read
from rig import TMP, Err, Node, finish

old, new = Node("old").init().primary(), Node("new")
assert new.follower(old.addr).reaches(commit(old, "PUT", "slot", "booked by A"), 30)
if not CONTROL:
    do("backup", at(old), f"{TMP}/backup"), new.stop()
commit(old, "PUT", "slot", "free")
seen = read(old, "slot")[0]
if CONTROL:
    assert new.reaches(seen, 30)
    do("backup", at(old), f"{TMP}/backup")
old.kill()
if os.environ.get("RESTORE"):
    new = old
    assert new.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
else:
    assert promote(new)[0] == 0
commit(new.primary(), "PUT", *(["slot", "booked by A"] if CONTROL else ["other", 1]))
assert value(new, "slot") == b"booked by A"
print("WAITVERSION:", new.call("WAITVERSION", seen, 0))
reply = new.call("COMMIT", "IFUNWRITTEN", "slot", seen, "PUT", "slot", "booked by B")
finish(isinstance(reply, Err), f"the commit gets {reply}, and the slot is {value(new, 'slot')}")
