"""One client pipelines overwrites on a disk with more than the documented margin, whose syncs take 50 ms.
Each wait for room ends well, but the pipeline takes over 5 s. None may be refused. CONTROL=1 sends the same
commits to the same disk in pipelines of 20. Needs cc.
"""
# Needs idle cores
from faults import CONTROL, own_mounts, sh

own_mounts()
import os
import random
import subprocess
import time
from pathlib import Path
from threading import Thread

from rig import BIN, TMP, Client, Err, Node, encode, finish

KEYS, COMMITS, SPARE = 40_000, 600, 24_000_000
SLOW_SYNCS = b"""
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) {
  if (access(TMP "/slow", F_OK) == 0) usleep(50000);
  return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""
flags = "-shared", "-fPIC", f'-DTMP="{TMP}"'
subprocess.run(["cc", *flags, "-o", f"{TMP}/slow.so", "-xc", "-"], input=SLOW_SYNCS, check=True)
disk, chance = f"{TMP}/disk", random.Random(1)
sh("mount", "--mkdir", "-t", "tmpfs", "-o", "size=400m", "disk", disk)
p = Node("p")
p.dir, p.program = f"{disk}/p", ["env", f"LD_PRELOAD={TMP}/slow.so", BIN]


def commit(numbers):
    return ["COMMIT", *(word for n in numbers for word in ("PUT", f"k{n:08}", chance.randbytes(1000)))]


def overwrite(depth):
    for first in range(0, COMMITS, depth):
        Thread(target=client.sock.sendall, args=[b"".join(commits[first:][:depth])], daemon=True).start()
        for _ in range(depth):
            replies.append(client.reply())


client = Client(p.init().primary().port)
for first in range(0, KEYS, 500):
    assert isinstance(client(*commit(range(first, first + 500))), int)
p.stop()
assert SPARE > os.stat(f"{p.dir}/data").st_blocks * 512 / 10 + 16e6
room = os.statvfs(disk)
sh("mount", "-o", f"remount,size={(room.f_blocks - room.f_bavail) * room.f_frsize + SPARE}", disk)
client = Client(p.start().port, None)
commits, replies = [encode(commit(chance.sample(range(KEYS), 60))) for _ in range(COMMITS)], []

Path(TMP, "slow").touch()
began, writer = time.time(), Thread(target=overwrite, args=[20 if CONTROL else COMMITS], daemon=True)
writer.start()
writer.join(45)
refused = [reply for reply in replies if isinstance(reply, Err)]
finish(
    bool(replies) and not refused and p.proc.poll() is None,
    f"{len(refused)} of {len(replies)} overwrites were refused in {time.time() - began:.0f} s {refused[:1]}",
)
