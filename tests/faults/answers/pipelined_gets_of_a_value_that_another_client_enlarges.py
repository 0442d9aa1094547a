"""One client replaces a short value with one of 1 MB while the disk stalls. Another then pipelines INCR and
GET of that value, and reads the replies as they come. None may be refused, since each fits and a pipeline is
paused instead. CONTROL=1 has the large value in place before the stall.
"""
# Known issue: pipeline-of-a-grown-value
from faults import CONTROL, Disk, own_mounts

own_mounts()
import time

from rig import Client, Err, Node, encode, finish

PAIRS, LARGE = 100, b"v" * 1_000_000
disk = Disk("disk", 200)
primary = Node("hq", disk.root).init().primary("--max-buffer-mb", 32)
reader, writer = Client(primary.port, 120), Client(primary.port, 120)
assert writer("SET", "manifest", LARGE if CONTROL else "pending") == b"OK"
with disk.frozen():
    writer.send("SET", "manifest", LARGE)
    time.sleep(1)
    reader.sock.sendall((encode(["INCR", "views"]) + encode(["GET", "manifest"])) * PAIRS)
    time.sleep(1)
errors = [reply for reply in (reader.reply() for _ in range(2 * PAIRS)) if isinstance(reply, Err)]
assert writer.reply() == b"OK"
finish(not errors, f"{len(errors)} of {2 * PAIRS} requests were refused: {errors[:1]}")
