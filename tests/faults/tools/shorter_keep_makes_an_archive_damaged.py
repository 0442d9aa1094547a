"""The archiver is restarted with a shorter --keep while the database is idle, and expires the older points.

`verify` must call the archive sound, since nothing but the archiver has touched it. CONTROL=1 restarts it
with the same --keep.
"""
import os
import subprocess
import time

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish, until

ARCHIVE = f"{TMP}/archive"


def start_archiver(keep):
    archiver = Node(f"archiver-{time.monotonic_ns()}")
    with open(archiver.log, "ab") as log:
        words = [BIN, "archive", f"127.0.0.1:{primary.port}", ARCHIVE, "--every", "200ms", "--keep", keep]
        archiver.proc = subprocess.Popen(words, stderr=log)
    assert until(lambda: "is at version" in archiver.tail(), 30)
    return archiver


primary = Node("primary").init().primary()
archiver = start_archiver("30d")
for n in range(12):
    version = put(primary, f"box/{n}", "BOOKED")
    ends = (f"-v{version}.delta", f"-v{version}.backup")
    assert until(lambda: any(name.endswith(ends) for name in os.listdir(ARCHIVE)), 30)
    time.sleep(0.4)
archiver.stop()

start_archiver("30d" if CONTROL else "1s")
time.sleep(3)
done = subprocess.run([BIN, "verify", ARCHIVE], capture_output=True, text=True)
print(done.stdout)
finish(done.returncode == 0, f"verify exits {done.returncode}: {done.stderr.strip()}")
