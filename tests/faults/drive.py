"""A real file system on a drive that can fail reads or writes, or lose power and keep only some of the
sectors that it had not flushed. It always keeps what it has flushed. Call faults.own_mounts() first.
"""
import atexit
import contextlib
import fcntl
import os
import struct
import subprocess
from pathlib import Path

from thin_disk import evict
from faults import sh
from rig import NODES, TMP, until

FIBMAP = 1
MKFS = {
    "ext4": [
        "mkfs.ext4",
        "-qF",
        "-m0",
        "-b4096",
        "-I256",
        "-Elazy_itable_init=0,lazy_journal_init=0,nodiscard",
    ],
    "xfs": ["mkfs.xfs", "-qfK"],
    "btrfs": ["mkfs.btrfs", "-qfK"],
}


class Drive:
    def __init__(self, name, kind="ext4", mb=400, options="defaults"):
        self.root, self.fuse, self.options = f"{TMP}/{name}", f"{TMP}/{name}.drive", options
        os.mkdir(self.root), os.mkdir(self.fuse)
        if not os.path.exists(program := f"{TMP}/device"):
            sh(
                "cc",
                "-O2",
                "-o",
                program,
                Path(__file__).parent / "drive_fs.c",
                "-I/usr/include/fuse3",
                "-lfuse3",
            )
        self.proc = subprocess.Popen([program, str(mb), self.fuse])
        atexit.register(self.close)
        assert until(lambda: os.path.ismount(self.fuse), 10)
        sh(*MKFS[kind], f"{self.fuse}/image")
        self.mount()

    def close(self):
        for node in NODES:
            node.kill()
        subprocess.run(["umount", "-l", self.root, self.fuse], capture_output=True)
        self.proc.kill(), self.proc.wait()

    def mount(self):
        sh("mount", "-o", f"loop,{self.options}", f"{self.fuse}/image", self.root)

    def order(self, *words):
        descriptor = os.open(f"{self.fuse}/orders", os.O_WRONLY)
        os.write(descriptor, " ".join(map(str, words)).encode())
        os.close(descriptor)

    def state(self):
        """Whether the power is off, and how many writes are still to fail."""
        with open(f"{self.fuse}/orders", "rb", buffering=0) as orders:
            return list(map(int, orders.read(64).split()))

    def fail_writes(self, count=1, after=0):
        self.order("fail", after, count)

    @contextlib.contextmanager
    def unreadable(self, path, offset):
        """Meanwhile, reads of that one block of a file fail. Its bytes stay as they are. Not on btrfs."""
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            block = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // 4096)))[0]
        assert block
        evict(path)
        self.order("hide", block * 4096, (block + 1) * 4096)
        try:
            yield
        finally:
            self.order("hide", 0, 0)

    def cut(self, after=0, percent=0):
        self.order("cut", after, percent)
        until(lambda: self.state()[0], 3, 0.005)
        self.order("cut", 0, percent)

    def remount(self):
        """As a reboot does. End its programs first."""
        assert until(lambda: subprocess.run(["umount", self.root], capture_output=True).returncode == 0, 20)
        until(lambda: not subprocess.check_output(["losetup", "-j", f"{self.fuse}/image"]), 10)
        self.order("on", 0, 0)
        self.mount()
