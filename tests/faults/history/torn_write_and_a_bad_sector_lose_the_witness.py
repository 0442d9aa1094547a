"""A node is killed, and one sector of its witness goes bad, each of the six in turn. At its next start one
write of the witness fails and tears its block, for which a preloaded `pwrite` stands in. A witness survives a
torn write and one bad sector. So a primary must then serve. A follower whose older data is copied back must
not serve that under the same restore id; its state directory has no extended attributes, for which ramfs
stands in.
CONTROL=1 tears no write.
"""
import glob
import os
import subprocess
import time

from faults import CONTROL, copy_out, own_mounts, read, sh

own_mounts()
from command_rig import commit, nowhere
from rig import BIN, TMP, Node, finish

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  static int torn;
  char link[64], path[4096];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, sizeof path);
  if (n < 8 || memcmp(path + n - 8, ".witness", 8) || torn++)
    return syscall(SYS_pwrite64, fd, bytes, size, at);
  static _Alignas(4096) char zeros[4096];
  syscall(SYS_pwrite64, fd, zeros, size < 4096 ? size : 4096, at);
  return errno = EIO, -1;
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off_t at) { return pwrite(fd, bytes, size, at); }
"""
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{TMP}/tear.so"], input=SHIM, text=True, check=True
)
os.mkdir(plain := f"{TMP}/plain")
sh("mount", "-t", "ramfs", "none", plain)


def harm(node, block):
    node.kill()
    with open(glob.glob(f"{node.state}/*.witness")[0], "r+b") as witness:
        witness.seek(block * 4096), witness.write(os.urandom(512))
    node.program = [] if CONTROL else ["env", f"LD_PRELOAD={TMP}/tear.so", BIN]
    node.start().kill()
    node.program = []


fenced, went_back = [], []
for block in range(6):
    primary, ship = Node(f"primary{block}").init().primary(), Node(f"ship{block}")
    ship.state = f"{plain}/{block}"
    assert ship.follower(primary.addr).reaches(commit(primary, "PUT", "cargo", "old"), 30)
    ship.stop()
    put_back = copy_out(ship.dir)
    assert ship.start().reaches(1, 30)
    time.sleep(2)
    assert ship.reaches(commit(primary, "PUT", "cargo", "new"), 30)
    shown = read(ship, "cargo")
    ship.args[2] = nowhere()
    harm(ship, block), put_back()
    reply = read(ship.start(), "cargo", 3)
    print(block, "the ship showed", shown, "and now", reply)
    if isinstance(reply, list) and reply[0] < shown[0] and reply[1] == shown[1]:
        went_back.append(block)
    ship.kill(), harm(primary, block)
    if not isinstance(reply := read(primary.start(), "cargo", 10), list):
        print(block, "the primary says", reply)
        fenced.append(block)
    primary.kill()
sh("umount", plain)
finish(
    not fenced and not went_back,
    f"bad blocks after which the primary does not serve: {fenced}; the follower goes back: {went_back}",
)
