"""A running primary's directories are copied just before its last commit and a power loss. `rsync` writes
them back over the same files, with their attributes, and with and without removing newer names. That is
done on ext4, on one with no times of birth, and with no extended attributes. It must not serve without that
commit. CONTROL=1 runs chown and touch instead, after which it must serve.
"""
import os
import signal
import time
from pathlib import Path

from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from rig import BIN, TMP, Node, finish, until

STRACE = "strace -D -f -o /dev/null -e trace=flistxattr -e inject=flistxattr:error=EOPNOTSUPP".split()
RSYNC = "rsync", "-aX", "--checksum", "--inplace"


def pause(primary):
    """Returns what its witness's canaries are."""
    primary.proc.send_signal(signal.SIGSTOP)
    assert until(lambda: Path(f"/proc/{primary.proc.pid}/stat").read_text().split()[2] in "Tt", 60, 0.001)
    return {
        file: (file.stat().st_ino, file.stat().st_ctime_ns) for file in Path(primary.state).glob("*.seal")
    }


def copy_and_commit(primary, backup):
    """False if the canary was renewed in between."""
    put(primary, "k", "old")
    time.sleep(1.2)
    canaries = pause(primary)
    sh(*RSYNC, "--delete", primary.dir, primary.state, backup)
    primary.proc.send_signal(signal.SIGCONT)
    put(primary, "k", "acknowledged")
    if pause(primary) == canaries:
        return True
    primary.proc.send_signal(signal.SIGCONT)


wrong = []
for kind, options in ("ext4", []), ("ext4", ["--delete"]), ("no-births", ["--delete"]), ("no-attributes", []):
    name = kind + "".join(options)
    disk = Disk(f"{name}.disk")
    if kind == "no-births":
        sh("umount", disk.root)
        sh("mkfs.ext4", "-qF", "-I", 128, disk.image)
        sh("mount", "-o", "loop", disk.image, disk.root)
    primary = Node(name, disk.root).init()
    if kind == "no-attributes":
        primary.program = [*STRACE, BIN]
    read(primary.primary(), "k", 60)
    assert until(lambda: copy_and_commit(primary, f"{TMP}/{name}.backup/"), 60)
    disk.power_loss(primary)
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that it can see of a reboot
    if CONTROL:
        sh("chown", "-R", os.getuid(), disk.root)
        sh("find", disk.root, "-exec", "touch", "{}", "+")
    else:
        for path in primary.dir, primary.state:
            sh(*RSYNC, *options, f"{TMP}/{name}.backup/{os.path.basename(path)}/", path)
    reply = read(primary.start(), "k", 60 if CONTROL else 4)
    primary.kill()
    if not (reply[2] == [b"acknowledged"] if isinstance(reply, list) else not CONTROL):
        wrong.append(f"{name}: {str(reply)[:90]}")
    print(name, str(reply)[:150])
finish(not wrong, f"wrong replies: {wrong}")
