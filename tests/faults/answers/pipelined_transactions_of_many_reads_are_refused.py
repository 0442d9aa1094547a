"""One client pipelines transactions of a SET and 100 GETs of 60 kB at a primary with 32 MiB of buffers, whose
disk stalls for a moment. It reads the replies as they come. None may be refused, since each fits and a
pipeline is paused instead. CONTROL=1 sends one transaction at a time.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import threading
import time

from rig import Client, Err, Node, encode, finish

READS, COUNT, VALUE = 100, 40, b"v" * 60_000
disk = Disk("disk", 500)
client, errors = Client(Node("hq", disk.root).init().primary("--max-buffer-mb", 32).port, 120), []
assert client("SET", "k", VALUE) == b"OK"
transaction = b"".join(map(encode, [["MULTI"], ["SET", "seen", 1], *[["GET", "k"]] * READS, ["EXEC"]]))
with disk.frozen():
    if not CONTROL:
        threading.Thread(target=client.sock.sendall, args=[transaction * COUNT], daemon=True).start()
    time.sleep(1)
for _ in range(COUNT):
    if CONTROL:
        client.sock.sendall(transaction)
    *_, last = [client.reply() for _ in range(READS + 3)]
    if isinstance(last, Err):
        errors.append(last)
    else:
        assert last == [b"OK", *[VALUE] * READS]
finish(not errors, f"{len(errors)} of {COUNT} were refused: {errors[:1]}")
