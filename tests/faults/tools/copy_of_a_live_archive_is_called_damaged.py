"""An archive is copied off site with the manual's commands while it is written. Points expire while rsync
is still sending the base, so it exits with 24, which the manual accepts. `--keep 12s` and a copy of 5 s
stand for the thinning after a day, and a copy of an hour.

Nothing is damaged, so the manual's `verify` of the copy must pass. CONTROL=1 pauses the archiver meanwhile.
"""
import os
import signal
import subprocess
import threading
import time

from archive_rig import start_archiver
from command_rig import add_scans, run
from faults import CONTROL
from rig import TMP, Node, finish, until

ARCHIVE, COPY = f"{TMP}/archive", f"{TMP}/copy"


def commit_for_good():
    for n in range(1 << 30):
        primary.call("COMMIT", "PUT", f"cargo/{n % 50}", os.urandom(100))
        time.sleep(0.05)


primary = Node("primary").init().primary("--cache-mb", 64)
add_scans(primary, 6)
archiver = start_archiver(primary, ARCHIVE, "--keep", "12s", every="100ms")
threading.Thread(target=commit_for_good, daemon=True).start()
time.sleep(16)
if CONTROL:
    archiver.proc.send_signal(signal.SIGSTOP)
rsync = ["rsync", "-a", "--delete-after", "--exclude", "*.partial"]
rsync += [f"{ARCHIVE}/", f"{COPY}/"]
copied = subprocess.run([*rsync, "--bwlimit", "1200"], capture_output=True).returncode
assert copied in (0, 24)
# On a busy machine a pass can outlast so short a --keep, as one of a day would not.
assert until(lambda: subprocess.run(rsync).returncode == 0, 60)
code, said = run("verify", COPY)
last = next(line for line in said.splitlines() if " is sound" in line or " is damaged" in line)
finish(code == 0, f"rsync exits {copied}, and verify of the copy exits {code}: {last}")
