"""The manual's rolling restart hangs commits: `status` shows a member counting and in contact while it still
needs a copy.

m2, on a link of 100 Mbit a second, is rebooted, and 200 MB are committed meanwhile. As soon as `status` shows
it counting and in contact, m3 is stopped for its turn. The next commit must be answered within 3 s.
CONTROL=1 also waits until m2 itself says `in_step`.
"""
import contextlib
import os
import socket
import threading
import time

from group_rig import Group, command
from rig import Client, Node, finish, free_port, until


class Link:
    """A way to a port, at 100 Mbit a second for each connection."""

    def __init__(self, port):
        self.port = port
        self.server = socket.create_server(("127.0.0.1", free_port()))
        self.addr = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                near.close()
                continue
            for pair in ((near, far), (far, near)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=pair, daemon=True).start()

    def carry(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
                time.sleep(len(data) / 12.5e6 if len(data) > 4096 else 0)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


group = Group(1)
primary, m2 = group.members[0], Node("m2")
group.enlist(m2, "--advertise", Link(m2.fleet).addr)
m3 = group.enlist(Node("m3"))
assert group.whole() and group.primary() is primary
m2.stop()
client = Client(primary.port, 90)
for n in range(200):
    assert isinstance(client("COMMIT", "PUT", f"scan/{n}", os.urandom(1 << 20)), int)
time.sleep(2)
m2.start()
assert until(lambda: all(row["counts"] and row["reachable"] for row in primary.status()["members"]), 60)
if os.environ.get("CONTROL"):
    assert until(lambda: m2.status().get("state") == "in_step", 80)
print(command("status", f"127.0.0.1:{primary.port}")[1])
m3.stop()
began = time.time()
client.send("COMMIT", "PUT", "cargo", "aboard")
threading.Timer(
    3,
    lambda: print("meanwhile the primary says:", (s := primary.status())["state"], s.get("state_reason", "")),
).start()
reply, took = client.reply(), time.time() - began
time.sleep(max(0, 3.5 - took))
finish(isinstance(reply, int) and took < 3, f"the next commit got {reply} after {took:.1f} s")
