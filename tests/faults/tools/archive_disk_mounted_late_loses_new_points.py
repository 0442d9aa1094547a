"""The archive is on another disk, as the manual asks. After a reboot the archiver starts before that disk is
mounted, and the disk is mounted a little later. Bookings go on for three hours, by the archiver's hurried
clock. The archiver is restarted once more, and then the archive is restored.

`restore` must give the latest bookings, and each point of those hours must stay for a day. The archiver may
instead exit when its directory is missing or changes; it is then started again, as systemd would.
CONTROL=1 mounts the disk first.
"""
from faults import own_mounts

own_mounts()

import atexit
import os
import subprocess
import time

from archive_rig import archived, restored, versions_in
from command_rig import at, hurried, run, set_all, start, values
from faults import CONTROL, sh
from rig import TMP, Node, finish

DISK, MOUNT = f"{TMP}/disk", f"{TMP}/mnt"
ARCHIVE = f"{MOUNT}/archive"


def start_archiver(times):
    return start("archive", at(primary), ARCHIVE, "--every", "1m", "--timeout", "0", **hurried(times))


os.makedirs(f"{DISK}/archive")
os.mkdir(MOUNT)
sh("mount", "--bind", DISK, MOUNT)
atexit.register(lambda: subprocess.run(["umount", "-l", MOUNT]))
primary = Node("primary").init().primary("--cache-mb", 64)
archiver = start_archiver(20_000)
for day in range(10):  # about two days of archive
    assert archived(ARCHIVE, set_all(primary, f"old/{day}/", 10, "booked"))
    time.sleep(1)
archiver.stop()

if not CONTROL:
    sh("umount", MOUNT)
archiver = start_archiver(1000)
time.sleep(3)
if not CONTROL:
    sh("mount", "--bind", DISK, MOUNT)
time.sleep(2)
if archiver.proc.poll() is not None:
    archiver = start_archiver(1000)
points = []
for batch in range(10):
    points.append(set_all(primary, f"new/{batch}/", 10, "booked"))
    assert archived(ARCHIVE, points[-1])
    time.sleep(1)
archiver.stop()

verified = run("verify", ARCHIVE)[0]
copy = restored("copy", ARCHIVE)
held = len(values(copy, "new/")) if copy else 0
archiver = start_archiver(1000)
assert archived(ARCHIVE, set_all(primary, "last/", 1, "booked"))
time.sleep(2)
kept = len(versions_in(ARCHIVE) & set(points))
finish(
    held == 100 and kept == 10,
    f"verify exits {verified}; restore {'exits 0' if copy else 'fails'} with {held} of the 100 latest"
    " bookings; after"
    f" the archiver's next start {kept} of their 10 points are left",
)
