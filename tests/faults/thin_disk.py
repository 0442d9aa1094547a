"""A thinly provisioned volume: ext4 on a sparse image in a pool. While the pool is full, the device fails
each write to a block that it has never held. The kernel reports that at the next sync, and goes on showing
the bytes for as long as it caches them. Call faults.own_mounts() first.
"""
import atexit
import contextlib
import os
import subprocess

from faults import sh
from rig import TMP


class ThinDisk:
    def __init__(self, mb):
        self.pool, self.root = f"{TMP}/pool", f"{TMP}/thin"
        image = f"{self.pool}/image"
        for path in (self.pool, self.root):
            os.mkdir(path)
        sh("mount", "-t", "tmpfs", "-o", f"size={mb + 8}m", "pool", self.pool)
        sh("truncate", "-s", f"{mb}M", image)
        sh("mkfs.ext4", "-qF", "-m0", "-b4096", "-Elazy_itable_init=0,lazy_journal_init=0", image)
        # The file system's own blocks are all there, so only the files' contents fail.
        sh("fallocate", "-l", f"{mb}M", image)
        sh("mount", "-o", "loop", image, self.root)
        atexit.register(lambda: subprocess.run(["umount", "-l", self.root, self.pool]))

    @contextlib.contextmanager
    def pool_full(self):
        subprocess.run(["sync", "-f", self.root], capture_output=True)  # it reports any earlier failure
        sh("fstrim", self.root)
        with open(f"{self.pool}/others", "wb", buffering=0) as others, contextlib.suppress(OSError):
            while True:
                others.write(bytes(1 << 20))
        try:
            yield
        finally:
            os.unlink(f"{self.pool}/others")


def evict(path):
    """Takes one file's clean pages out of the kernel's cache, as any need for memory may."""
    descriptor = os.open(path, os.O_RDONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)
