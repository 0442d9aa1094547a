"""A FUSE mount whose calls can be made to hang, for the scripts in hung-disks. Call own_mounts() first."""
import atexit
import os
import subprocess
from pathlib import Path

from faults import sh
from rig import TMP, until

FAULT = Path(TMP, "fault")


def mount():
    """Returns where."""
    backing, disk = f"{TMP}/backing", f"{TMP}/disk"
    os.mkdir(backing), os.mkdir(disk)
    source = Path(__file__).parent / "hung-disks/hanging_fs.c"
    sh("cc", "-o", f"{TMP}/fs", source, "-I/usr/include/fuse3", "-lfuse3")
    fs = subprocess.Popen([f"{TMP}/fs", backing, FAULT, disk])
    atexit.register(lambda: (fs.kill(), fs.wait(), subprocess.run(["umount", "-l", disk])))
    assert until(lambda: os.path.ismount(disk), 10)
    return disk


def hang(what):
    """hanging_fs.c says what it can be."""
    FAULT.write_text(what)
