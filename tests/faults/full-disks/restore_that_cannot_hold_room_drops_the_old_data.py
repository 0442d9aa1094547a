"""ext3 cannot hold room for a file. A follower there is restored, and another program fills the disk
meanwhile, or the restore is killed, or the backup fits only in place of the old data. Each time the follower
must then serve what it had, with nothing left behind. With room, it must take the backup.
CONTROL=1 tries only that.
"""
import os
import signal
import subprocess
from pathlib import Path

from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
from command_rig import add_scans, at, background, commit, do
from rig import TMP, Node, finish, until

primary, disk = Node("primary").init().primary(), Disk("disk", 300, "ext3")
ship = Node("ship", disk.root)
ship.state = f"{TMP}/ship.state"
add_scans(primary, 60)
assert ship.follower(primary.addr).reaches(commit(primary, "PUT", "k", "old"), 60)
ship.stop()
commit(primary, "PUT", "k", "new")
do("backup", at(primary), f"{TMP}/backup")
primary.stop()
other = Path(disk.root, "other")


def is_writing(old_file):
    try:
        files = [data.stat() for data in Path(ship.dir).rglob("data")]
    except FileNotFoundError:
        return False
    return any(data.st_ino != old_file and data.st_size > 2 << 20 for data in files)


def fill_disk():
    subprocess.run(f"cat /dev/zero > {other}; sync -f {disk.root}; cat /dev/zero >> {other}", shell=True)


def outcome(fault=None):
    old_file = os.stat(f"{ship.dir}/data").st_ino
    if fault == "tight":
        fill_disk()
        sh("truncate", "-s", "-30M", other)
    restore = background("restore", "restore", ship.dir, "--state-dir", ship.state, "--from", f"{TMP}/backup")
    if fault in ("filled", "killed"):
        # The old file's number may be used again, once it has gone.
        with open(f"{ship.dir}/data"):
            assert until(lambda: is_writing(old_file), 60, 0.001)
            restore.proc.send_signal(signal.SIGSTOP)
        fill_disk() if fault == "filled" else restore.proc.kill()
        restore.proc.send_signal(signal.SIGCONT)
    code = restore.proc.wait()
    print(fault, restore.tail())
    other.unlink(missing_ok=True)
    reply = read(ship.start(), "k", 10)
    ship.stop()
    return code, reply[2][0] if isinstance(reply, list) else None, len(list(Path(ship.dir).rglob("data")))


wanted = {} if CONTROL else {"filled": (4, b"old", 1), "killed": (-9, b"old", 1), "tight": (4, b"old", 1)}
wanted[None] = (0, b"new", 1)
got = {fault: outcome(fault) for fault in wanted}
finish(got == wanted, f"the exit code, what is served, and the number of data files: {got}")
