"""Before taking the database back with `restore --at --force`, an operator copies the stopped primary's two
directories. The point turns out to be the wrong one, so the copy is put back and vouched for, as in "A
primary that was moved or put back". The primary serves, and bookings go on.

"After a restore or a promotion it follows the new history": the archive must take those bookings, after a
restart of the archiver at the latest. It is also right if the second restore is refused.
CONTROL=1 gives that restore --force.
"""
import re

from archive_rig import start_archiver, caught_up
from command_rig import run, set_all
from faults import CONTROL, copy_out
from rig import TMP, Node, finish

ARCHIVE = f"{TMP}/archive"

primary = Node("primary").init().primary()
archiver = start_archiver(primary, ARCHIVE, every="200ms")
too_early = set_all(primary, "tariff/", 10, "good")
assert caught_up(primary, ARCHIVE)
set_all(primary, "booking/early/", 10, "booked")
assert caught_up(primary, ARCHIVE)

primary.stop()
put_back = copy_out(primary.dir, primary.state)
assert (
    run(
        "restore", primary.dir, "--state-dir", primary.state, "--from", ARCHIVE, "--at", too_early, "--force"
    )[0]
    == 0
)
assert caught_up(primary.start(), ARCHIVE)

primary.stop()
put_back()
code, said = run("restore", primary.dir, "--state-dir", primary.state, *["--force"] * CONTROL)
if code != 0:
    finish(not CONTROL, f"restore refuses: {said}")
version = set_all(primary.start(), "booking/late/", 10, "booked")
if not caught_up(primary, ARCHIVE, 10):
    archiver.stop()
    start_archiver(primary, ARCHIVE, every="200ms")
    caught_up(primary, ARCHIVE, 10)
said = run("restore", f"{TMP}/copy", "--state-dir", f"{TMP}/copy.state", "--from", ARCHIVE)[1]
got = int(re.search(r"to version (\d+)", said)[1])
finish(
    got >= version,
    f"the primary has version {version}, and the archive restores {got}. {archiver.tail(1)[24:]}",
)
