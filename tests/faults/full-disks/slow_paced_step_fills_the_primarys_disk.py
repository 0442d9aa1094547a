"""A primary has 100 MB of records on a disk of 180 MB, and one follower with --pace 10s. It begins a step of
24 MB for that pace, on threads whose reads are slow, as on a machine whose cores are all taken. Meanwhile its
records are overwritten at 8 MB/s. No commit may be refused. CONTROL=1 leaves the reads fast. Needs cc.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()
import os
import subprocess
import time
from pathlib import Path

from rig import BIN, TMP, Client, Err, Node, finish, until

SLOW_READS = b"""
#include <fcntl.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* into, size_t size, off_t offset) {
  char name[16];
  if (prctl(PR_GET_NAME, name) == 0 && strcmp(name, "fleet-work") == 0 && access(TMP "/slow", F_OK) == 0) {
    close(creat(TMP "/begun", 0600));
    usleep(DELAY);
  }
  return syscall(SYS_pread64, fd, into, size, offset);
}
"""
flags = "-shared", "-fPIC", f'-DTMP="{TMP}"', f"-DDELAY={0 if CONTROL else 15000}"
subprocess.run(["cc", *flags, "-o", f"{TMP}/slow.so", "-xc", "-"], input=SLOW_READS, check=True)
sh("mount", "--mkdir", "-t", "tmpfs", "-o", "size=180m", "disk", f"{TMP}/disk")
primary = Node("primary")
primary.dir, primary.program = f"{TMP}/disk/primary", ["env", f"LD_PRELOAD={TMP}/slow.so", BIN]
client = Client(primary.init().primary("--cache-mb", 16).port, 100)


def put(batch):
    return client(
        "COMMIT", *[x for i in range(200) for x in ("PUT", f"k{batch % 500:04}{i:03}", os.urandom(1000))]
    )


versions = [put(batch) for batch in range(500)]
ship = Node("ship").follower(primary.addr, "--cache-mb", 64, "--pace", "10s")
assert ship.reaches(versions[-1], 120) and ship.reaches(put(0), 60)
replies = [put(batch) for batch in range(120)]
Path(TMP, "slow").touch()
print("a step has begun:", until(Path(TMP, "begun").exists, 15))
for batch in range(120, 720):
    time.sleep(1 / 40)
    replies.append(put(batch))
refused = [reply for reply in replies if isinstance(reply, Err)]
finish(not refused, f"{len(refused)} of {len(replies)} commits were refused {refused[:1]}")
