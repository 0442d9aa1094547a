"""An archiver is given both members of a pair. The link between the members fails, and the operator has the
standby take over. The archiver can reach both throughout. Bookings go on at the new primary, and a bad batch.

Within 20 of its intervals the archive must have those commits, or else its age must say that it lacks some.
Once the link is back, undoing the batch by its times must leave no bad value, or be refused.
CONTROL=1 kills the old primary instead.
"""
import re
import subprocess
import time
import urllib.request

from archive_rig import caught_up
from command_rig import at, now, records, run, set_all
from faults import CONTROL
from group_rig import Pair, takeover
from rig import BIN, TMP, Node, finish

ARCHIVE = f"{TMP}/archive"

pair = Pair(round_trip=0)
old, new = pair.primary(), pair.standbys()[0]
set_all(old, "tariff/", 200, "good")
archiver = Node("archiver")
words = [BIN, "archive", f"{at(old)},{at(new)}", ARCHIVE, "--every", "1s", "--http", at(archiver)]
archiver.proc = subprocess.Popen(words, stderr=open(archiver.log, "ab"))
assert caught_up(old, ARCHIVE)

old.kill() if CONTROL else pair.wiring.cut(old, new)
time.sleep(3)
assert takeover(new)[0] == 0
set_all(new, "booking/", 100, "booked")
before = now()
set_all(new, "tariff/", 200, "bad")
after = now()
set_all(new, "booking/later/", 1, "booked")
has_them = caught_up(new, ARCHIVE, 20)
metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{at(archiver)}/metrics")
age = float(re.search(r"^tidemark_archive_age_seconds (\S+)", metrics.read().decode(), re.M)[1])

old.start() if CONTROL else pair.wiring.heal()
assert caught_up(new, ARCHIVE, 60)
window = ["--at", before, "--until", after, "--start", "tariff/", "--end", "tariff0"]
code = run("diff", at(new), ARCHIVE, *window, "--output", f"{TMP}/undo.jsonl")[0]
if code == 0:
    assert run("import", at(new), f"{TMP}/undo.jsonl", "--state-dir", f"{TMP}/notes")[0] == 0
left = list(records(new, "tariff/", "tariff0").values()).count("bad")
finish(
    (has_them or age >= 15) and (code != 0 or left == 0),
    f"20 s after the new primary's commits the archive {'has' if has_them else 'lacks'} them,"
    " and gives its age as "
    f"{age} s; afterwards diff exits {code}, and {left} of 200 bad values are left",
)
