"""A primary whose state directory's disk fails refuses every commit, but says `serving`.

Only the state directory is on the failing disk (failing_writes_fs.c). For 6 s its writes give EIO, or with
ERRNO=28 ENOSPC, as a full copy-on-write file system does. The primary must either take commits, or say
`failed` or `no_space` with a reason.
CONTROL=1 has no fault. Needs root, gcc and libfuse3.
"""
import os
import subprocess
import time

from faults import CONTROL, own_mounts, put

own_mounts()
import atexit

from rig import NODES, TMP, Node, finish, until

source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "failing_writes_fs.c")
subprocess.run(f"gcc -O -o {TMP}/fs {source} $(pkg-config --cflags --libs fuse3)", shell=True, check=True)
real, disk, fault = f"{TMP}/real", f"{TMP}/disk", f"{TMP}/fault"
os.mkdir(real), os.mkdir(disk)
fs = subprocess.Popen([f"{TMP}/fs", real, fault, disk])
atexit.register(lambda: ([n.kill() for n in NODES], subprocess.run(["umount", "-l", disk]), fs.kill()))
assert until(lambda: os.path.ismount(disk), 10)

p = Node("p")
p.state = f"{disk}/state"
p.init().primary()
f = Node("f").follower(p.addr)
assert f.reaches(put(p, "first", "v"), 20)
time.sleep(1)
if not CONTROL:
    with open(fault, "w") as file:
        file.write(os.environ.get("ERRNO", "5"))
replies = []
for i in range(3):
    replies.append(p.call("COMMIT", "PUT", f"k{i}", "v", timeout=4))
    time.sleep(1)
probe = p.call("COMMIT", "IFABSENT", "k0", "PUT", "probe", "v", timeout=2)
status = p.status()
print(*replies, probe, sep="\n")
print("READ k0:", p.call("READ", "k0"))
print(p.tail(4))
if not CONTROL:
    os.remove(fault)
time.sleep(2)
print(
    "after the fault:",
    p.call("READ", "k0"),
    p.call("COMMIT", "PUT", "later", "v", timeout=5),
    p.call("READ", "k0"),
)
taken = sum(isinstance(r, int) for r in replies)
finish(
    taken == 3 or status["state"] != "serving",
    f"{taken} of 3 commits acknowledged; state {status['state']}, reason {status.get('state_reason')!r}",
)
