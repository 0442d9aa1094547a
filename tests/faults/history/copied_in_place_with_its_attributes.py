"""A running primary's directories are copied just before its last commit and a kill. They are written back
over the same files with their extended attributes, as by `rsync -aX --inplace`, and the machine reboots. It
must not serve without that commit. CONTROL=1 leaves the attributes alone.
"""
import os
import signal
from pathlib import Path

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish, until

primary = Node("primary").init().primary()


def image():
    primary.proc.send_signal(signal.SIGSTOP)
    os.waitpid(primary.proc.pid, os.WUNTRACED)
    files = [*Path(primary.dir).iterdir(), *Path(primary.state).iterdir()]
    seals = {file: file.stat().st_ctime_ns for file in files if file.suffix == ".seal"}
    return seals, {file: (file.read_bytes(), os.listxattr(file)) for file in files if file.is_file()}


def copy_and_commit():
    """Nothing if the canary was renewed in between."""
    read(primary, "k", 60)
    put(primary, "k", "old")
    seals, files = image()
    primary.proc.send_signal(signal.SIGCONT)
    put(primary, "k", "acknowledged")
    later_seals, later_files = image()
    if seals == later_seals and files.keys() == later_files.keys():
        return files
    primary.proc.send_signal(signal.SIGCONT)


files = until(copy_and_commit, 120)
primary.kill()
for file, (content, attributes) in files.items():
    if file.read_bytes() != content:
        file.write_bytes(content)
    if not CONTROL:
        for name in os.listxattr(file):
            os.removexattr(file, name)
        for name in attributes:
            os.setxattr(file, name, b"")
sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that it can see of a reboot
reply = read(primary.start(), "k", 3 if CONTROL else 60)
finish(not isinstance(reply, list) or reply[2] == [b"acknowledged"], f"it reads {str(reply)[:90]}")
