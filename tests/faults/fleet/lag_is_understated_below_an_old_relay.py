"""During an upgrade, a follower of this release is fed by a relay of 0.1.0 ($TIDEMARK_OLD), whose link from
the primary takes 1.2 s one way. While the follower says in_step, its lag_ms should be no less than the time
since the next version was acknowledged. CONTROL=1 runs the relay on this release too.
"""
import os
import queue
import socket
import threading
import time

import rig
from rig import BIN, Node, finish, free_port

primary = Node("primary").init().primary()
port = free_port()
listener = socket.create_server(("127.0.0.1", port))


def carry(one, other, delay):
    held = queue.Queue()

    def write():
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                other.sendall(item[1])
            other.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    threading.Thread(target=write, daemon=True).start()
    try:
        while data := one.recv(1 << 16):
            held.put((time.time() + delay, data))
    except OSError:
        pass
    held.put((0, b""))


def forward():
    while True:
        try:
            caller, callee = listener.accept()[0], socket.create_connection(("127.0.0.1", primary.fleet))
        except OSError:
            continue
        threading.Thread(target=carry, args=(caller, callee, 0), daemon=True).start()
        threading.Thread(target=carry, args=(callee, caller, 1.2), daemon=True).start()


threading.Thread(target=forward, daemon=True).start()
first = primary.call("COMMIT", "PUT", "clock", 0)
rig.BIN = BIN if os.environ.get("CONTROL") else os.path.abspath(os.environ["TIDEMARK_OLD"])
relay = Node("relay").follower(f"127.0.0.1:{port}")
rig.BIN = BIN
assert relay.reaches(first, 30)
cabin = Node("cabin").follower(f"127.0.0.1:{port}", "--source", relay.addr)
assert cabin.reaches(first, 30)

acknowledged, samples = {}, []
for tick in range(300):
    version = primary.call("COMMIT", "PUT", "clock", tick)
    acknowledged[version] = asked = time.time()
    status = cabin.status()
    if status["state"] == "in_step" and status["version"] + 1 in acknowledged:
        samples.append((status["lag_ms"], int(1000 * (asked - acknowledged[status["version"] + 1]))))
    time.sleep(0.05)
low = [sample for sample in samples if sample[0] + 5 < sample[1]]
said, real = min(low or samples or [(0, 0)], key=lambda sample: sample[0] - sample[1])
finish(
    not low,
    (
        f"{len(low)} of {len(samples)} in_step samples understate the lag; at worst it said {said} ms and was"
        f" {real} ms behind"
    ),
)
