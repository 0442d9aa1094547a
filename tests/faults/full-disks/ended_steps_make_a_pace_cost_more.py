"""A primary with --pin-mb 50 has 80 MB of records of 1 kB. Four bytes of each are edited in turn, 4,000 a
second. Its workers' reads take 0.1 ms, so a paced step takes a few seconds. A follower with --pace 10s may
not receive more than twice what one without a pace does. PIN_MB sets that option, and CONTROL=1 leaves it
out. Needs cc.
"""
# Needs idle cores
from faults import CONTROL, own_mounts, sh

own_mounts()
import os
import re
import subprocess
import time
from urllib.request import urlopen

from rig import BIN, TMP, Client, Node, finish, free_port

SLOW_READS = b"""
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void* into, size_t size, off_t offset) {
  char name[16];
  if (prctl(PR_GET_NAME, name) == 0 && strcmp(name, "fleet-work") == 0) usleep(100);
  return syscall(SYS_pread64, fd, into, size, offset);
}
"""
sh("mount", "-t", "tmpfs", "none", TMP)
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{TMP}/slow.so", "-xc", "-"], input=SLOW_READS, check=True)
primary, values = Node("primary"), [os.urandom(996) for _ in range(80_000)]
primary.program = ["env", f"LD_PRELOAD={TMP}/slow.so", BIN]
limit = [] if CONTROL else ["--pin-mb", os.environ.get("PIN_MB", 50)]
client = Client(primary.init().primary("--cache-mb", 16, *limit).port)


def edit(batch):
    numbers = range(batch % 400 * 200, batch % 400 * 200 + 200)
    return client("COMMIT", *[x for n in numbers for x in ("PUT", f"k{n:08}", values[n] + os.urandom(4))])


def received(port):
    metrics = urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    return float(re.search(r"^tidemark_fleet_received_bytes_total\S* (\S+)", metrics, re.M)[1]) / 1e6


version = [edit(batch) for batch in range(400)][-1]
ships, ports = [Node("paced"), Node("unpaced")], [free_port(), free_port()]
for ship, port, pace in zip(ships, ports, (["--pace", "10s"], [])):
    ship.relays = False
    assert ship.follower(primary.addr, "--http", f"127.0.0.1:{port}", *pace).reaches(version, 60)
before, began = list(map(received, ports)), time.time()
for batch in range(900):
    time.sleep(max(0, began + batch / 20 - time.time()))
    version = edit(batch)
assert all(ship.reaches(version, 60) for ship in ships)
paced, unpaced = (received(port) - was for port, was in zip(ports, before))
finish(paced < 2 * unpaced, f"the paced follower received {paced:.1f} MB, and the other {unpaced:.1f}")
