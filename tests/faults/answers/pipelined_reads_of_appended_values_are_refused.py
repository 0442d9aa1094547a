"""One client pipelines APPEND and GET of one key at a primary with default buffers, whose disk stalls for a
moment. It reads the replies as they come. None may be refused, since each fits and a pipeline is paused
instead. CONTROL=1 sends one pair at a time.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import threading
import time

from rig import Client, Err, Node, encode, finish

COUNT = 1500
disk = Disk("disk", 900)
client, errors = Client(Node("hq", disk.root).init().primary().port, 120), []
pair = encode(["APPEND", "log", b"v" * 1000]) + encode(["GET", "log"])
with disk.frozen():
    if not CONTROL:
        threading.Thread(target=client.sock.sendall, args=[pair * COUNT], daemon=True).start()
    time.sleep(1)
for _ in range(COUNT):
    if CONTROL:
        client.sock.sendall(pair)
    errors += [reply for reply in (client.reply(), client.reply()) if isinstance(reply, Err)]
finish(not errors, f"{len(errors)} of {2 * COUNT} requests were refused: {errors[:1]}")
