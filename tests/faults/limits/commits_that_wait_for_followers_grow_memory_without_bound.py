"""A pair's standby is down. Clients resend one commit (same ID), give up,
hang up and connect again, as stock clients with a timeout do, only faster: 1,200,000 times in all. Memory
must stay within its caps, and a new commit must get an answer. CONTROL=1 leaves
the standby running.
"""
import multiprocessing
import os
import socket
import struct
import time

from group_rig import Pair
from rig import encode, finish

TRIES, WORKERS = int(os.environ.get("TRIES", 1_200_000)), 3
primary, standby = Pair(options=("--cache-mb", 16, "--max-buffer-mb", 64)).members
assert isinstance(primary.call("COMMIT", "PUT", "a", "1"), int)
if not os.environ.get("CONTROL"):
    standby.kill()
request = encode(["COMMIT", "ID", "booking-7", "SINCE", 1, "PUT", "slot/12", "TW-1"])
before = primary.rss_mb()


def retry(worker):
    for _ in range(TRIES // WORKERS // 500):
        socks = [socket.socket() for _ in range(500)]
        for sock in socks:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sock.connect(("127.0.0.1", primary.port))
            sock.send(request)
        time.sleep(0.005)
        for sock in socks:
            sock.close()


workers = [
    multiprocessing.get_context("fork").Process(target=retry, args=(i,), daemon=True) for i in range(WORKERS)
]
for worker in workers:
    worker.start()
end = time.time() + 110
while any(worker.is_alive() for worker in workers) and time.time() < end and primary.rss_mb() < 6000:
    time.sleep(5)
    status = primary.status()
    print(primary.rss_mb(), "MB;", status["clients"], status["state_reason"][:34], flush=True)
for worker in workers:
    worker.kill()
time.sleep(2)
grown, reply = primary.rss_mb() - before, primary.call("COMMIT", "PUT", "b", "2", timeout=5)
finish(
    grown <= 64 + 256 and not str(reply).startswith("DOWN"),
    (
        f"the primary grew by {grown} MB with {primary.status()['clients']['connected']} connection open; a"
        f" new commit got: {reply}"
    ),
)
