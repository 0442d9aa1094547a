"""Power loss, then one bad byte in the last log record. The primary must not serve without that acknowledged
commit. The power loss is played by kill -9 and putting back the witness as it was before the last commit, a
few ms earlier: the witness is synced only twice a second. REAL=1 (root, under `unshare -m`) uses a real ext4
shutdown instead.
"""
import atexit
import fcntl
import glob
import os
import shutil
import struct
import subprocess
import time

from rig import TMP, Err, Node, finish

real, root = os.environ.get("REAL"), f"{TMP}/disk"
os.mkdir(root)


def sh(command):
    return subprocess.run(command, shell=True, check=True)


if real:
    sh(f"truncate -s 200M {root}.img && mkfs.ext4 -qF {root}.img && mount -o loop {root}.img {root}")
    atexit.register(lambda: (p.kill(), sh(f"umount {root}")))
p = Node("p", root).init().primary()
p.call("COMMIT", "PUT", "s/1", "BOOKED")
time.sleep(1.2)
shutil.copytree(p.state, f"{TMP}/witness")
acked = p.call("COMMIT", "PUT", "s/1", "ACKNOWLEDGED-LAST")
if real:
    fd = os.open(root, os.O_RDONLY)
    fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, NOLOGFLUSH
    os.close(fd)
p.kill()
if real:
    sh(f"umount {root} && mount -o loop {root}.img {root}")
elif not os.environ.get("KILL_ONLY"):
    shutil.copytree(f"{TMP}/witness", p.state, dirs_exist_ok=True)
with open(sorted(glob.glob(f"{p.dir}/log.*"))[-1], "r+b") as log:
    log.seek(log.read().index(b"ACKNOWLEDGED-LAST"))
    log.write(b"a")
p.start()
read, again = p.call("READ", "s/1"), p.call("COMMIT", "PUT", "other", "x")
print(p.tail(2))
finish(
    isinstance(read, Err) or read[2] == [b"ACKNOWLEDGED-LAST"],
    (
        f"version {acked} was acknowledged; now READ gives {str(read)[:70]} and the next commit gets"
        f" {str(again)[:30]}"
    ),
)
