"""A sync of a single primary's log fails, and the node is restarted, as its status asks. The kernel still
shows the record that it could not write, so the replay takes it. During the replay the kernel drops its clean
copy of that file. The primary then acknowledges more commits on a disk that works again, and is killed. Every
acknowledged commit must be there after the next start.
CONTROL=1 lets the kernel keep its copy until the primary serves.
"""
from faults import CONTROL, own_mounts, put, read

own_mounts()
import ctypes
import glob
import os
import select
import signal

from thin_disk import ThinDisk, evict
from rig import Err, Node, finish

IN_CLOSE_NOWRITE = 0x10
disk = ThinDisk(200)
p = Node("p", disk.root).init().primary()
for batch in range(10):
    rows = [w for i in range(10_000) for w in ("PUT", b"box/%d/%d" % (i, batch), "in transit")]
    assert isinstance(p.call("COMMIT", *rows), int)
with disk.pool_full():
    failed = p.call("COMMIT", "PUT", "scan", os.urandom(10 << 20))
assert isinstance(failed, Err) and "cannot sync" in failed, failed
p.stop()

log = max(glob.glob(f"{p.dir}/log.*"))
libc = ctypes.CDLL(None)
watch = libc.inotify_init()
assert libc.inotify_add_watch(watch, log.encode(), IN_CLOSE_NOWRITE) >= 0
p.start(wait=0)
if not CONTROL and select.select([watch], [], [], 20)[0]:
    p.proc.send_signal(signal.SIGSTOP)
    evict(log)
    p.proc.send_signal(signal.SIGCONT)
if not isinstance(read(p, "scan", 20), list):
    # Having noticed, it may ask for another restart.
    p.kill()
    read(p.start(), "scan", 20)

keys = [f"booking/{i}" for i in range(20)]
last = [put(p, key, "confirmed") for key in keys][-1]
p.kill()
evict(log)
reply = read(p.start(), keys[0], 15)
if isinstance(reply, list):
    finish(p.call("READ", *keys)[2] == [b"confirmed"] * len(keys), f"it serves version {reply[0]} of {last}")
p.kill()
code, _ = p.tool("restore", "--force", "--accept-damage", "--patience", "1s")
read(p.start(), keys[0], 15)
left = p.call("READ", *keys)
finish(
    False,
    f"after a forced restore, {left[2].count(b'confirmed') if isinstance(left, list) else left} of"
    f" {len(keys)} "
    f"acknowledged commits are left; before it: {reply}",
)
