"""The project's FUSE mount, changed so that each read takes 8 ms, as on a spinning disk. Call own_mounts()
first.
"""
import atexit
import os
import subprocess
from pathlib import Path

import faults
import rig

SLOW = Path(rig.TMP, "slow")
KEYS = 100_000


def mount():
    """Reads are slow while the file SLOW exists, and hang while it begins with "o"."""
    backing, disk = f"{rig.TMP}/backing", f"{rig.TMP}/disk"
    os.mkdir(backing), os.mkdir(disk)
    source = (Path(faults.__file__).parent / "hung-disks/hanging_fs.c").read_text()
    # Hung hints would take all of the mount's threads, and so hang every other call too.
    source = source.replace('strstr(name, "apply")', '!strstr(name, "read-ahead")')
    Path(rig.TMP, "fs.c").write_text(
        source.replace("hang('r');", "if (access(fault, F_OK) == 0) usleep(8000);")
    )
    faults.sh("cc", "-o", f"{rig.TMP}/fs", f"{rig.TMP}/fs.c", "-I/usr/include/fuse3", "-lfuse3")
    fs = subprocess.Popen([f"{rig.TMP}/fs", backing, SLOW, disk])
    atexit.register(lambda: (fs.kill(), fs.wait(), subprocess.run(["umount", "-l", disk])))
    assert rig.until(lambda: os.path.ismount(disk), 10)
    return disk


def puts(numbers, size):
    return [word for n in numbers for word in ("PUT", f"box/{n:06}", os.urandom(size))]


def load(primary):
    """40 MB of records."""
    faults.read(primary, "box", 30)
    for at in range(0, KEYS, 2000):
        assert isinstance(reply := primary.call("COMMIT", *puts(range(at, at + 2000), 400)), int), reply


def restart_each(group):
    for member in group.members:
        assert group.whole()
        member.stop()
        member.start()
    assert group.whole()
