"""An archiver with `--keep 5s` fetches a new base, while small deltas go on from the old one.
The two chains then leave no room for a delta. Once they are older than `--keep`, the archive must take new
points again, and give the old chain's room back. CONTROL=1 leaves room.
"""
import contextlib
import os
import time
from types import SimpleNamespace

from faults import CONTROL, own_mounts, read, sh

own_mounts()
from archive_rig import archived, files_of, restored, start_archiver
from command_rig import commit
from rig import TMP, Node, finish, until
from thin_link import ThinLink

SCAN = 4 << 20


class Gate(ThinLink):
    """While `closed`, each large download stops early, until it is taken off `held`."""

    closed, held = False, []

    def pump(self, source, sink, outward):
        with contextlib.suppress(OSError):
            carried = 0
            while data := source.recv(1 << 16):
                before, carried = carried, carried + len(data)
                if self.closed and before < SCAN / 16 <= carried:
                    self.held.append(source)
                    until(lambda: source not in self.held, 120)
                sink.sendall(data)
        self.drop([source, sink])


sh("mount", "--mkdir", "-t", "tmpfs", "-o", "size=200m", "none", disk := f"{TMP}/disk")
primary, archive = Node("primary").init().primary(), f"{disk}/archive"
link = Gate(SimpleNamespace(fleet=primary.port))
first = commit(primary, "PUT", "scan", os.urandom(SCAN))
process = start_archiver(SimpleNamespace(port=int(link.addr.split(":")[1])), archive, "--keep", "5s")
assert archived(archive, first) and archived(archive, commit(primary, "PUT", "scan", os.urandom(SCAN)))


def bases():
    return [name for name, _ in files_of(archive) if name.endswith(".backup")]


def small_commit():
    return commit(primary, "PUT", "position", os.urandom(8))


link.closed = True
assert until(lambda: small_commit() and link.held, 60, 0.1)
assert archived(archive, small_commit())
old_base = bases()[-1]
commit(primary, "PUT", "scan", scan := os.urandom(SCAN))
del link.held[0]
assert until(lambda: bases()[-1] != old_base, 60)
if not CONTROL:
    room = os.statvfs(disk)
    sh("fallocate", "-l", room.f_bavail * room.f_frsize - SCAN // 4, f"{disk}/other")
link.closed, began = False, time.time()
link.held.clear()


def goes_on():
    return archived(archive, small_commit(), 2) and old_base not in bases()


current = until(goes_on, 60)
figure = f"after {time.time() - began:.0f} s the archive has {[name for name, _ in files_of(archive)]}"
process.kill()
finish(current and read(restored("copy", archive), "scan", 30)[2] == [scan], figure)
