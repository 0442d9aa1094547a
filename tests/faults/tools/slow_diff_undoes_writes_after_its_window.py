"""A bad batch changes 200 tariffs. Some seconds later, 100 of them are corrected by hand and 100 new ones are
added. The operator encloses only the batch, with times ago as in the command's own example: `diff --at 20m
--until 18m`. `diff` first checks the archive's files, which takes minutes at 200 GB. Here a pause of 10 s in
that check stands for the size.

Both times count from the command's start, so the corrections and the new tariffs must stay.
CONTROL=1 makes no pause.
"""
import signal
import time

from archive_rig import archived
from command_rig import add_scans, at, run, set_all, start, values
from faults import CONTROL
from rig import TMP, Node, finish, until

ARCHIVE, UNDO = f"{TMP}/archive", f"{TMP}/undo.jsonl"

primary = Node("primary").init().primary("--cache-mb", 64)
add_scans(primary, 300)
start("archive", at(primary), ARCHIVE, "--every", "200ms")
assert archived(ARCHIVE, set_all(primary, "tariff/old/", 200, "good"), 60)
time.sleep(1)
before = time.time()
time.sleep(3)
assert archived(ARCHIVE, set_all(primary, "tariff/old/", 200, "bad"))
after = time.time()
time.sleep(7)
set_all(primary, "tariff/old/", 100, "corrected")
assert archived(ARCHIVE, set_all(primary, "tariff/new/", 100, "added"))

now = time.time()
window = [
    "--at",
    f"{now - before:.3f}s",
    "--until",
    f"{now - after:.3f}s",
    "--start",
    "tariff/",
    "--end",
    "tariff0",
]
diff = start("diff", at(primary), ARCHIVE, *window, "--output", UNDO, "--temp-dir", TMP)
if not CONTROL:
    until(diff.tail, 20, 0.001)  # It names the first point, and begins to check its files.
    diff.proc.send_signal(signal.SIGSTOP)
    time.sleep(10)
    diff.proc.send_signal(signal.SIGCONT)
assert diff.proc.wait() == 0
assert run("import", at(primary), UNDO, "--state-dir", f"{TMP}/notes")[0] == 0
left = values(primary, "tariff/")
bad, corrected, added = map(left.count, ("bad", "corrected", "added"))
finish(
    (bad, corrected, added) == (0, 100, 100),
    "of what was written 7 s after --until,"
    f" {corrected} of 100 corrections and {added} of 100 new tariffs are"
    f" left; so are {bad} bad values",
)
