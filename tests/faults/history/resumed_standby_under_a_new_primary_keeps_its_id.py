"""A pair's standby shows a booking. The primary restarts, and the standby is resumed from an earlier image
with its memory. It must take a new restore id. A stopped process stands for the image, and a twin with copies
of its volume and of /dev/shm for the life that it forgets. CONTROL=1 has no twin, and it must keep its id.
"""
import os
import signal

from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
from command_rig import commit
from group_rig import Pair
from rig import BIN, TMP, Node, finish, until

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
disk = Disk("disk")
primary, standby = Node("m1").init(), Node("m2", disk.root)
pair = Pair(nodes=[primary, standby])
assert standby.reaches(commit(primary, "PUT", "slot", "free"), 60)
before = read(standby, "slot")
standby.proc.send_signal(signal.SIGSTOP)
os.waitpid(standby.proc.pid, os.WUNTRACED)

if not CONTROL:
    with disk.frozen():
        sh("cp", "--sparse=always", disk.image, f"{TMP}/twin.img")
    sh("cp", "-a", "/dev/shm", f"{TMP}/memory")
    twin = Node("m2", disk.root)
    mounts = f"mount -o loop {TMP}/twin.img {disk.root} && mount --bind {TMP}/memory /dev/shm"
    twin.program = ["unshare", "-m", "sh", "-c", f'{mounts} && exec "$@"', "sh", BIN]
    pair.enlist(twin, instead_of=standby)
    assert pair.whole()
    booked = commit(pair.primary(), "PUT", "slot", "booked")
    assert twin.reaches(booked, 60) and read(twin, "slot") == [booked, before[1], [b"booked"]]
    twin.kill()
    pair.members[1] = standby
primary.kill()
primary.start()

standby.proc.send_signal(signal.SIGCONT)
assert pair.whole() and standby.reaches(commit(pair.primary(), "PUT", "other", "v"), 60)
reported = until(lambda: read(standby, "slot")[1] != before[1], 3)
finish(bool(reported) != CONTROL, f"it had read {before}, and in touch reads {read(standby, 'slot')}")
