"""Another program has filled the disk of a pair's primary, and syncs take 10 ms. 400 clients each send one
small commit with an ID. A full primary answers NOSPACE within 5 s, so none may wait twice that. CONTROL=1
sends no IDs. Needs cc.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from group_rig import Pair
from rig import BIN, TMP, Node, finish

SLOW_SYNCS = b"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { return usleep(10000), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return usleep(10000), syscall(SYS_fdatasync, fd); }
"""
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{TMP}/slow.so", "-xc", "-"], input=SLOW_SYNCS, check=True)
nodes = [Node(name) for name in "ab"]
for node in nodes:
    sh("mount", "--mkdir", "-t", "tmpfs", "-o", "size=100m", "disk", f"{TMP}/{node.name}")
    node.dir, node.program = f"{TMP}/{node.name}/data", ["env", f"LD_PRELOAD={TMP}/slow.so", BIN]
nodes[0].init()
primary = Pair(nodes=nodes).primary()
since = primary.call("COMMIT", "PUT", "k", "v")
time.sleep(1)
room = os.statvfs(primary.dir)
sh("fallocate", "-l", room.f_bavail * room.f_frsize - 1_000_000, f"{TMP}/{primary.name}/other")
time.sleep(1)


def commit(number):
    named, began = [] if CONTROL else ["ID", number, "SINCE", since], time.time()
    reply = primary.call("COMMIT", *named, "PUT", number, "v" * 1000, timeout=60)
    return time.time() - began, str(reply).split()[0]


with ThreadPoolExecutor(400) as pool:
    waits, codes = zip(*pool.map(commit, range(400)))
finish(max(waits) < 10, f"{codes.count('NOSPACE')} of 400 got NOSPACE, after up to {max(waits):.1f} s")
