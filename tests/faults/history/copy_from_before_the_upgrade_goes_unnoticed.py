"""Backup software copies the data and state directories of a primary and a depot of 0.2.0. Both are upgraded,
and go on. Then the copies are put back, as files: no volume is rolled back, and nothing is renamed.

The depot, with no link, must not show the older version under the same restore id, and the primary must be
fenced.
CONTROL=1 makes the copies just after the upgrade.
"""
from faults import CONTROL, copy_out, put, read
from rig import Node, finish
from stored import stored_by

primary, depot = stored_by("0.2.0", Node("primary")), stored_by("0.2.0", Node("depot"), "follower")


def run_upgraded(value):
    read(primary.primary(), "box")
    assert depot.follower(primary.addr).reaches(put(primary, "box", value), 20)
    shown = read(depot, "box")
    depot.stop(), primary.stop()
    return shown


if CONTROL:
    run_upgraded("BOOKED")
put_back = copy_out(primary.dir, primary.state, depot.dir, depot.state)
before = run_upgraded("LOADED")
put_back()

after = read(depot.start(), "box")
depot.stop()
at_primary = read(primary.start(), "box", 3)
went_back = isinstance(after, list) and after[0] < before[0] and after[1] == before[1]
finish(
    not went_back and not isinstance(at_primary, list),
    f"the depot read {before}, and then {after}; the primary reads {str(at_primary)[:40]}",
)
