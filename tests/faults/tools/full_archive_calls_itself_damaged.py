"""Another program fills an archive's disk for longer than `--keep`, so the archiver expires points while it
can add none. No file is harmed, so `verify` must call the archive sound.
CONTROL=1 leaves the disk alone.
"""
import contextlib
import os
import time

from faults import CONTROL, own_mounts, sh

own_mounts()
from archive_rig import archived, files_of, start_archiver
from command_rig import commit, run
from rig import TMP, Node, finish

os.mkdir(disk := f"{TMP}/disk")
sh("mount", "-t", "tmpfs", "-o", "size=20m", "none", disk)
primary, archive = Node("primary").init().primary(), f"{disk}/archive"
archiver = start_archiver(primary, archive, "--keep", "10s")
for _ in range(30):
    assert archived(archive, commit(primary, "PUT", "position", os.urandom(1000)))
before = len(files_of(archive))
with open(f"{disk}/other", "wb", 0) as other:
    for _ in range(0 if CONTROL else 2):
        with contextlib.suppress(OSError):
            other.write(bytes(20 << 20))
commit(primary, "PUT", "scan", os.urandom(1 << 20))
time.sleep(12)
archiver.stop()
code, said = run("verify", archive)
figure = f"{len(files_of(archive))} files of {before}; verify exits {code}: {said.splitlines()[-1]}"
sh("umount", "-l", disk)
finish(code == 0, figure)
