"""An archiver has the addresses of a primary, which was once promoted itself, and of its follower. The
primary's site is cut off from the fleet and goes down. The follower is promoted, and the archive takes its
bookings. The old machine boots, reaches no follower, and takes one stray commit. Then the new primary is
restarted.

The archive must stay with the promoted history, so that `restore` gives all bookings.
CONTROL=1 leaves the old machine off.
"""
import time

from archive_rig import archived, restored
from command_rig import at, background, commit, set_all, values
from faults import CONTROL, promote
from rig import TMP, Node, finish, free_port

ARCHIVE = f"{TMP}/archive"


def replace(primary, heir):
    assert heir.follower(primary.addr).reaches(commit(primary, "PUT", "tariff", heir.name), 20)
    primary.kill()
    assert promote(heir)[0] == 0
    heir.addr = f"127.0.0.1:{free_port()}"  # which the old primary cannot reach
    return heir.primary()


old, new = replace(Node("first").init().primary(), Node("old")), Node("new")
archiver = background("archiver", "archive", f"{at(old)},{at(new)}", ARCHIVE, "--every", "200ms")
assert archived(ARCHIVE, commit(old, "PUT", "tariff", 1))
replace(old, new)
assert archived(ARCHIVE, set_all(new, "booking/early", 50, "booked"))
if not CONTROL:
    old.addr = f"127.0.0.1:{free_port()}"  # likewise
    time.sleep(3)
    print("stray:", commit(old.start(), "PUT", "stray", 1), "new:", new.call("VERSION"))
new.stop()
time.sleep(2)
archived(ARCHIVE, set_all(new.start(), "booking/late", 50, "booked"), 10)
kept = len(values(restored("copy", ARCHIVE), "booking/"))
finish(kept == 100, f"restore exits 0 with {kept} of 100 bookings. {archiver.tail(1)[25:]}")
