"""diff is given a node that lags, here a follower with --pace, and its file is imported into the primary.

Then the range must equal the backup's, or else diff must refuse or warn. CONTROL=1 leaves the pace out.
"""
import subprocess
import time

from faults import CONTROL
from rig import BIN, TMP, Node, finish


def run(*words):
    done = subprocess.run([BIN, *words], capture_output=True, text=True)
    return done.returncode, done.stderr.strip()


def set_tariffs(value):
    assert primary.call("MSET", *[w for n in range(200) for w in (f"tariff/{n}", value)]) == b"OK"


primary = Node("primary").init().primary()
set_tariffs("good")
depot = Node("depot").follower(primary.addr, *([] if CONTROL else ["--pace", "60s"]))
assert depot.reaches(primary.call("VERSION")[0], 20)
assert run("backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup")[0] == 0
time.sleep(2)
set_tariffs("bad")
time.sleep(5)

bounds = ["--start", "tariff/", "--end", "tariff0"]
code, said = run("diff", f"127.0.0.1:{depot.port}", f"{TMP}/backup", *bounds, "--output", f"{TMP}/undo.jsonl")
if code != 0 or "lag" in said or "behind" in said:
    finish(True, said)
assert run("import", f"127.0.0.1:{primary.port}", f"{TMP}/undo.jsonl", "--state-dir", f"{TMP}/notes")[0] == 0
left = primary.call("RANGE", "tariff/", "tariff0")[2].count(b"bad")
finish(left == 0, f"diff and import exit 0, and {left} of 200 bad values are left. diff said: {said}")
