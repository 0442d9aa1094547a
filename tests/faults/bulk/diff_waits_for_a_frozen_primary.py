"""A group's primary freezes while diff reads it. diff must go on with the next primary, long before its
timeout. CONTROL=1 leaves the primary alone.
"""
import os
import signal
import subprocess

from faults import CONTROL
from group_rig import Group, command
from rig import BIN, TMP, finish

KEYS = 50_000
group = Group()
old = group.primary()
address = f"127.0.0.1:{old.port}"
assert command("backup", address, f"{TMP}/backup")[0] == 0
for start in range(0, KEYS, 10_000):
    assert (
        old.call("MSET", *[word for n in range(start, start + 10_000) for word in (f"ship/{n}", "v")])
        == b"OK"
    )
diff = subprocess.Popen(
    ["timeout", "45", BIN, "diff", address, f"{TMP}/backup", "--timeout", "10m"], stdout=subprocess.PIPE
)
# Its output is not read yet, so it stops within its first request's keys.
first = os.read(diff.stdout.fileno(), 1)
if not CONTROL:
    old.proc.send_signal(signal.SIGSTOP)
lines = (first + diff.communicate()[0]).splitlines()
finish(
    diff.returncode == 0 and len(lines) == len(set(lines)) == KEYS,
    f"exit {diff.returncode}, {len(lines)} lines",
)
