"""A primary's own data has filled its disk, and syncs take 10 ms. 200 clients each send one commit: 140
put, and 60 delete 100 scattered keys. A put may not wait over twice the stated 5 s for its NOSPACE.
CONTROL=1 has all of them put. Needs cc.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import BIN, TMP, Client, Err, Node, finish

SLOW_SYNCS = b"""
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) {
  if (access(TMP "/slow", F_OK) == 0) usleep(10000);
  return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""
flags = "-shared", "-fPIC", f'-DTMP="{TMP}"'
subprocess.run(["cc", *flags, "-o", f"{TMP}/slow.so", "-xc", "-"], input=SLOW_SYNCS, check=True)
sh("mount", "--mkdir", "-t", "tmpfs", "-o", "size=40m", "disk", f"{TMP}/disk")
p = Node("p")
p.dir, p.program = f"{TMP}/disk/p", ["env", f"LD_PRELOAD={TMP}/slow.so", BIN]


def puts(first, count):
    return [word for n in range(first, first + count) for word in ("PUT", f"k{n:09}", os.urandom(1500))]


def commit(seed):
    client, draw = Client(p.port, 200), random.Random(seed)
    deletes = seed % 10 < 3 and not CONTROL
    words = [word for _ in range(100) for word in ("DEL", f"k{draw.randrange(keys):09}")]
    began = time.time()
    reply = client("COMMIT", *(words if deletes else puts(draw.randrange(2 * keys), 30)))
    return time.time() - began if isinstance(reply, Err) and not deletes else 0


filler, keys = Client(p.init().primary().port), 0
while isinstance(filler("COMMIT", *puts(keys, 100)), int):
    keys += 100
time.sleep(1)
Path(TMP, "slow").touch()
with ThreadPoolExecutor(200) as pool:
    longest = max(pool.map(commit, range(200)))
finish(longest < 10, f"a put got its NOSPACE after up to {longest:.1f} s")
