"""An operator restores the primary from a backup, finds it too old, and restores a later one. In between, a
client asks about its commit, which only the later backup has, and is told ABANDONED: "repeat any commit that
is missing".

WAITVERSION says ABANDONED "only of a version that no later history contains". So either it must not say so,
or the second restore must be refused, or the version must stay out.
CONTROL=1 restores the first backup twice.
"""
# Known issue: second-restore
from faults import CONTROL, put, read
from pair_rig import back_up
from rig import Node, finish


def restore(backup):
    primary.stop()
    code, _ = primary.tool("restore", "--from", backup, "--force", "--patience", "1s")
    read(primary.start(), "booked")
    return code


primary = Node("primary").init().primary()
put(primary, "booked", 0)
older = back_up(primary)
version = primary.call("COMMIT", "ADD", "booked", 1)
later = back_up(primary)

assert restore(older) == 0
first = primary.call("WAITVERSION", version, 0)
restore(older if CONTROL else later)
second = primary.call("WAITVERSION", version, 0)
finish(
    not (str(first).startswith("ABANDONED") and isinstance(second, list)),
    f"WAITVERSION {version} got {str(first)[:9]}, and after the second restore {str(second)[:60]}",
)
