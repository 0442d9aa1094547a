"""An operator restores the primary from a backup, finds it too old, and restores a later one. In between, a
client asks about its commit, which only the later backup has.

ABANDONED holds for every history that goes on from the node's: across commits, a restart and a restore in
place. The restore that chooses another history must say what it brings back, and no other may.
CONTROL=1 restores the first backup twice.
"""
from faults import CONTROL, put, read
from pair_rig import back_up
from rig import Node, finish


def restore(*source):
    """Whether it tells of commits that come back, and whether the commit is then there."""
    primary.stop()
    code, said = primary.tool("restore", *source, "--force", "--patience", "1s")
    assert code == 0, said
    read(primary.start(), "booked", 60)
    put(primary, "other", "v")
    told = "brings back" in said
    assert told == (f"brings back the commits after version {version - 1}," in said), said
    fate = primary.call("WAITVERSION", version, 0)
    there = isinstance(fate, list)
    assert there or fate.startswith("ABANDONED"), fate
    assert read(primary, "booked")[2] == [b"1" if there else b"0"]
    return told, there


primary = Node("primary").init().primary()
put(primary, "booked", 0)
older = back_up(primary)
version = primary.call("COMMIT", "ADD", "booked", 1)
later = back_up(primary)

seen = [
    restore("--from", older),
    restore(),
    restore("--from", older if CONTROL else later),
    restore("--from", older),
]
gone, back = (False, False), (not CONTROL, not CONTROL)
finish(seen == [gone, gone, back, gone], f"each restore told of it, and brought it back: {seen}")
