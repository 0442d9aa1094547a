"""Right after a bad batch, `diff --at BEFORE --until 0s` is given a follower that lags by under 2 s, here one
with --pace. Its file is imported into the primary.

No bad value may be left, or else `diff` must refuse, as it does for a follower that lags more.
CONTROL=1 gives it the primary.
"""
from archive_rig import start_archiver, caught_up
from command_rig import at, now, records, run, set_all
from faults import CONTROL
from rig import TMP, Node, finish

ARCHIVE = f"{TMP}/archive"

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr, "--pace", "2s")
start_archiver(primary, ARCHIVE, every="100ms")
for _ in range(3):  # so that the depot has just had an update
    assert depot.reaches(set_all(primary, "tariff/", 200, "good"), 20)
assert caught_up(primary, ARCHIVE)
before = now()
set_all(primary, "tariff/", 200, "bad")

window = ["--at", before, "--until", "0s", "--start", "tariff/", "--end", "tariff0"]
code, said = run("diff", at(primary if CONTROL else depot), ARCHIVE, *window, "--output", f"{TMP}/undo.jsonl")
if code != 0:
    finish(not CONTROL, f"diff refuses: {said}")
assert run("import", at(primary), f"{TMP}/undo.jsonl", "--state-dir", f"{TMP}/notes")[0] == 0
left = list(records(primary, "tariff/", "tariff0").values()).count("bad")
finish(
    left == 0,
    f"diff and import exit 0, and {left} of 200 bad values are left. diff said: {said.splitlines()[-1]}",
)
