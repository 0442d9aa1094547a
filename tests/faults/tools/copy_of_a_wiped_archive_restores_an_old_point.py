"""An archive is copied off site without --delete-after, as docs/archive.md advises "to guard against a wiped
archive". The archive is wiped, the archiver starts again, and the copying goes on. Then the site is lost, and
the primary is restored from the copy.

`restore` must give the newest point of the copy, and `--at` each point that `verify` lists must give that. It
is also right if `verify` or `restore` refuses the mixed copy, or the archiver the wiped directory. It is
wrong if `verify` calls the copy sound and a restore then gives an older point or fails.
CONTROL=1 wipes nothing.
"""
import os
import re
import shutil
import time

from archive_rig import start_archiver, caught_up
from command_rig import records, run, set_all
from faults import CONTROL, sh
from rig import TMP, Node, finish

ARCHIVE, COPY = f"{TMP}/archive", f"{TMP}/copy"


def work(prefix, batches):
    """Archives and copies that many batches of 10 bookings. Returns the last version."""
    archiver = start_archiver(primary, ARCHIVE, every="200ms")
    if not caught_up(primary, ARCHIVE):
        finish(archiver.proc.poll() not in (None, 0), f"no point is taken: {archiver.tail(1)}")
    for batch in range(batches):
        version = set_all(primary, f"booking/{prefix}/{batch}/", 10, "booked")
        assert caught_up(primary, ARCHIVE)
        time.sleep(0.5 if prefix == "early" else 0)
    archiver.stop()
    if shutil.which("rsync"):
        sh("rsync", "-a", "--exclude", "*.partial", f"{ARCHIVE}/", f"{COPY}/")
    else:
        shutil.copytree(ARCHIVE, COPY, dirs_exist_ok=True)
    return version


primary = Node("primary").init().primary()
set_all(primary, "tariff/", 10, "good")
work("early", 12)
if not CONTROL:
    shutil.rmtree(ARCHIVE)
newest = work("late", 5)
primary.kill()

code, said = run("verify", COPY)
if code != 0:
    finish(not CONTROL, f"verify warns of the copy: {said.splitlines()[-1]}")
listed = sorted({int(version) for version in re.findall(r"^version (\d+)", said, re.M)})
trial = ["restore", f"{TMP}/trial", "--state-dir", f"{TMP}/trial.state", "--from", COPY, "--at"]
missed = [version for version in listed if f"to version {version}," not in run(*trial, version)[1]]

heir = Node("heir")
os.mkdir(heir.dir)
shutil.copy(f"{TMP}/primary.key", heir.dir)
code, said = run(
    "restore", heir.dir, "--state-dir", heir.state, "--from", COPY, "--force", "--patience", "1s"
)
if code != 0:
    finish(False, f"verify calls the copy sound, but restore exits {code}: {said.splitlines()[-1]}")
got = int(re.search(r"to version (\d+)", said)[1])
kept = len(records(heir.primary(), "booking/late/", "booking/late0"))
finish(
    got == newest and kept == 50 and not missed,
    f"verify calls the copy sound; it holds version {newest},"
    f" and restore exits 0 with version {got} and {kept} of "
    f"the 50 later bookings; --at does not give these listed points: {missed}",
)
