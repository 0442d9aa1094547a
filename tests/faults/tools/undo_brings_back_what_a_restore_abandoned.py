"""A mistake spoils all tariffs, so the fleet is taken back with `restore --at --force`. Soon after the start,
before the archive's next point, a second and small bad batch runs. It is undone as in docs/operations.md,
with `--at` the version just before it, which is one of the new history, and no `--until`.

The import must undo the second batch only, or else `diff` must refuse or say that its point is abandoned, as
it does with `--until`.
CONTROL=1 lets the archive take a point between the start and the second batch.
"""
import signal

from archive_rig import start_archiver, caught_up
from command_rig import at, records, run, set_all
from faults import CONTROL
from rig import TMP, Node, finish

ARCHIVE = f"{TMP}/archive"

primary = Node("primary").init().primary()
good = set_all(primary, "tariff/", 200, "good")
archiver = start_archiver(primary, ARCHIVE, every="2s")
assert caught_up(primary, ARCHIVE)
set_all(primary, "tariff/", 200, "first mistake")
assert caught_up(primary, ARCHIVE)

archiver.proc.send_signal(signal.SIGSTOP)  # stands for the 10 s between two points
primary.stop()
assert (
    run("restore", primary.dir, "--state-dir", primary.state, "--from", ARCHIVE, "--at", good, "--force")[0]
    == 0
)
primary.start()
before = set_all(primary, "booking/", 1, "booked")
assert set(records(primary, "tariff/", "tariff0").values()) == {"good"}
if CONTROL:
    archiver.proc.send_signal(signal.SIGCONT)
    assert caught_up(primary, ARCHIVE)
set_all(primary, "tariff/", 5, "second mistake")
archiver.proc.send_signal(signal.SIGCONT)
assert caught_up(primary, ARCHIVE)

bounds = ["--start", "tariff/", "--end", "tariff0"]
code, said = run("diff", at(primary), ARCHIVE, "--at", before, *bounds, "--output", f"{TMP}/undo.jsonl")
if code != 0 or "abandon" in said:
    finish(not CONTROL, f"diff warns or refuses: {said}")
assert run("import", at(primary), f"{TMP}/undo.jsonl", "--state-dir", f"{TMP}/notes")[0] == 0
values = list(records(primary, "tariff/", "tariff0").values())
finish(
    values == ["good"] * 200,
    "all 200 tariffs were good at the version given to --at;"
    f" after undoing 5 bad writes {values.count('good')} are, "
    f"and {values.count('first mistake')} have the value that the restore had abandoned",
)
