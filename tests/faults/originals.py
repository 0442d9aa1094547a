"""A primary takes a commit on copies of its directories, and then its originals are renamed back. With
CONTROL=1 there are no copies, and it must serve. Call own_mounts() first.
"""
import os
import shutil
from pathlib import Path

from faults import CONTROL, put, read, sh


def comes_back(primary, kept, read_only=None):
    """`kept` says where each original waits. Returns the primary's last reply, if that is wrong."""
    put(primary, "k", "old")
    primary.stop()
    for path, aside in kept.items():
        os.rename(path, aside)
        if not CONTROL:
            shutil.copytree(aside, path)
            shutil.copytree(aside, f"{path}.backup")
    if not CONTROL:
        if read_only:
            sh("chattr", "+i", read_only)
        code, said = primary.tool("restore", "--patience", "1s")
        assert code == 0, said
        read(primary.start(), "k", 60)
        put(primary, "k", "acknowledged")
        primary.stop()
        if read_only:
            sh("chattr", "-i", read_only)
    for path, aside in kept.items():
        assert not list(Path(f"{path}.backup").rglob("*.copies"))
        shutil.rmtree(path, ignore_errors=CONTROL)
        os.rename(aside, path)
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that it can see of a reboot
    reply = read(primary.start(), "k", 60 if CONTROL else 3)
    primary.stop()
    return None if isinstance(reply, list) == bool(CONTROL) else reply


def far_away(primary, root):
    os.makedirs(attic := f"{root}/old/kept")
    return {primary.dir: f"{attic}/data", primary.state: f"{attic}/state"}
