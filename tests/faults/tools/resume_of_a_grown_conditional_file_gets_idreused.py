"""A file of records with conditions is imported into a pair whose standby is paused, so the import times
out. The standby comes back, and the commit is made. Meanwhile the file has grown by a line.

"After any failure, fix the cause and repeat the command with --resume ... This also works ... for a file that
has grown." So the resume must import the new line. CONTROL=1 adds that line after a first resume.
"""
import json
import os
import shutil
import signal

from command_rig import at, run, value
from faults import CONTROL
from group_rig import Pair
from rig import TMP, finish, until

FILE = f"{TMP}/bookings.jsonl"


def add(numbers):
    with open(FILE, "a") as file:
        for n in numbers:
            print(json.dumps({"key": f"booking/{n}", "value": "paid", "if_absent": True}), file=file)


def load(*options):
    return run("import", at(primary), FILE, "--state-dir", f"{TMP}/notes", *options)


pair = Pair()
primary, (standby,) = pair.primary(), pair.standbys()
add(range(10))


def time_out_and_be_made():
    """A primary that has missed its standby for a moment takes no commit, so this can take several tries."""
    shutil.rmtree(f"{TMP}/notes", ignore_errors=True)
    standby.proc.send_signal(signal.SIGSTOP)
    os.waitpid(standby.proc.pid, os.WUNTRACED)
    assert load("--timeout", "500ms")[0] != 0
    standby.proc.send_signal(signal.SIGCONT)
    assert pair.whole()
    return until(lambda: value(primary, "booking/0") == b"paid", 10)


assert until(time_out_and_be_made, 200)
if CONTROL:
    assert load("--resume")[0] == 0
add([10])
tries = [load("--resume") for _ in range(1 if CONTROL else 2)]
finish(value(primary, "booking/10") == b"paid", f"--resume exits {tries[-1][0]}: {tries[-1][1]}")
