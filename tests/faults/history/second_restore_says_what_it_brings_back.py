"""An operator restores a backup, and then a later one, which brings back an abandoned commit. That restore
must say so, and no other. CONTROL=1 restores the first backup twice.
"""
from faults import CONTROL, put, read
from pair_rig import back_up
from rig import Node, finish


def restore(backup):
    primary.stop()
    code, said = primary.tool("restore", "--from", backup, "--force", "--patience", "1s")
    read(primary.start(), "booked")
    assert code == 0, said
    return said


primary = Node("primary").init().primary()
put(primary, "booked", 0)
older = back_up(primary)
version = primary.call("COMMIT", "ADD", "booked", 1)
later = back_up(primary)

said = [restore(backup) for backup in (older, older if CONTROL else later, older)]
told = [f"brings back the commits after version {version - 1}," in each for each in said]
finish(
    told == ["brings back" in each for each in said] == [False, not CONTROL, False], f"they said so: {told}"
)
