"""As copied_in_place_exactly, on a file system with neither times of birth nor file handles, and with newer
names removed. It must not serve without the last commit. CONTROL=1 leaves those names.
"""
# Known issue: copied-in-place
import os
import signal
import time
from pathlib import Path

from faults import CONTROL, Disk, own_mounts, put, read, refuses_to_go_below, sh, version_and_epoch

own_mounts()
from rig import BIN, TMP, Node, finish, until

STRACE = "strace -D -f -o /dev/null -e trace=name_to_handle_at".split()
STRACE += ["-e", "inject=name_to_handle_at:error=EOPNOTSUPP"]
RSYNC = "rsync", "-aX", "--checksum", "--inplace"


def pause(primary):
    """Returns what its witness's canaries are."""
    primary.proc.send_signal(signal.SIGSTOP)
    assert until(lambda: Path(f"/proc/{primary.proc.pid}/stat").read_text().split()[2] in "Tt", 60, 0.001)
    return {
        file: (file.stat().st_ino, file.stat().st_ctime_ns) for file in Path(primary.state).glob("*.seal")
    }


def copy_and_commit(primary, backup):
    """Gives the commit's version and epoch, or nothing if the canary was renewed in between."""
    put(primary, "k", "old")
    time.sleep(1.2)
    canaries = pause(primary)
    sh(*RSYNC, "--delete", primary.dir, primary.state, backup)
    primary.proc.send_signal(signal.SIGCONT)
    put(primary, "k", "acknowledged")
    least = version_and_epoch(primary, "k")
    if pause(primary) == canaries:
        return least
    primary.proc.send_signal(signal.SIGCONT)


disk = Disk("disk")
sh("umount", disk.root)
sh("mkfs.ext4", "-qF", "-I", 128, disk.image)
sh("mount", "-o", "loop", disk.image, disk.root)
primary = Node("primary", disk.root).init()
primary.program = [*STRACE, BIN]
read(primary.primary(), "k", 60)
least = until(lambda: copy_and_commit(primary, f"{TMP}/backup/"), 60)
assert least
disk.power_loss(primary)
sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that it can see of a reboot
for path in primary.dir, primary.state:
    sh(*RSYNC, *["--delete"] * (not CONTROL), f"{TMP}/backup/{os.path.basename(path)}/", path)
reply = read(primary.start(), "k", 4 if CONTROL else 20)
assert refuses_to_go_below(primary, least, "k") or reply[2] == [b"acknowledged"]
finish(not isinstance(reply, list) or reply[2] == [b"acknowledged"], f"it reads {str(reply)[:90]}")
