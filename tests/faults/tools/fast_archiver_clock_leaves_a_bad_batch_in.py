"""The archiver's machine has a clock that is 30 s fast. The primary's and the operator's clocks are right. A
bad batch is undone as in docs/operations.md, with times just before and after it.

`diff` "widens the window to the archive's points", so after the import no bad value may be left, or else
`diff` must refuse.
CONTROL=1 gives the archiver the right time.
"""
import threading
import time

from archive_rig import start_archiver, caught_up, versions_in
from command_rig import at, clock, now, records, run, set_all
from faults import CONTROL
from rig import TMP, Client, Node, finish, until

ARCHIVE = f"{TMP}/archive"


def other_work():
    client = Client(primary.port)
    while True:
        client("INCR", "scans")
        time.sleep(0.02)


primary = Node("primary").init().primary()
set_all(primary, "tariff/", 200, "good")
threading.Thread(target=other_work, daemon=True).start()
start_archiver(primary, ARCHIVE, every="10s", before=() if CONTROL else clock("+30"))
assert until(lambda: len(versions_in(ARCHIVE)) >= 2, 60)

time.sleep(1)
before = now()
set_all(primary, "tariff/", 200, "bad")
time.sleep(1)
after = now()
assert caught_up(primary, ARCHIVE)

window = ["--at", before, "--until", after, "--start", "tariff/", "--end", "tariff0"]
code, said = run("diff", at(primary), ARCHIVE, *window, "--output", f"{TMP}/undo.jsonl")
if code != 0:
    finish(not CONTROL, f"diff refuses: {said}")
assert run("import", at(primary), f"{TMP}/undo.jsonl", "--state-dir", f"{TMP}/notes")[0] == 0
left = list(records(primary, "tariff/", "tariff0").values()).count("bad")
finish(
    left == 0,
    f"diff and import exit 0, and {left} of 200 bad values are left. diff said: {said.splitlines()[-1]}",
)
