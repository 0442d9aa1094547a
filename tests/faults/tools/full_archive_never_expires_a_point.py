"""An archiver with `--keep 5s`, on a disk of 40 MB, meets a burst that fills that disk. The load then falls
to where five seconds of points take a few MB. Once the burst's points are older than `--keep`, the archive
must take new points again.
CONTROL=1 has a disk of 200 MB.
"""
import os
import time

from faults import CONTROL, own_mounts, sh

own_mounts()
from archive_rig import archived, start_archiver, files_of
from command_rig import commit
from rig import TMP, Node, finish

os.mkdir(disk := f"{TMP}/disk")
sh("mount", "-t", "tmpfs", "-o", f"size={200 if CONTROL else 40}m", "none", disk)
primary, archive = Node("primary").init().primary(), f"{disk}/archive"
process = start_archiver(primary, archive, "--keep", "5s")
for _ in range(14):
    archived(archive, commit(primary, "PUT", "scan", os.urandom(4 << 20)), 2)
for _ in range(80):
    version = commit(primary, "PUT", "position", os.urandom(100_000))
    time.sleep(0.5)
current = archived(archive, version, 10)
used = sum(os.path.getsize(f"{archive}/{name}") for name, _ in files_of(archive)) >> 20
figure = f"40 s after the burst the archive has {used} MB, and is at {files_of(archive)[-1][1]} of {version}"
process.kill(), sh("umount", "-l", disk)
finish(current, figure)
