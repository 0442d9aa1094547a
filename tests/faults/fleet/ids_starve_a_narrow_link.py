"""Clients give IDs without SINCE, and overwrite ten keys while a ship is away. It returns with --max-rate
4800bit, and must have those keys within 25 s. HOW=link gives it a link of 9.6 kbit/s and no cap
in place of it. Either fails in most runs. CONTROL=1 gives each commit a SINCE.
"""
import contextlib
import os
import socket
import threading
import time

from faults import CONTROL, put
from rig import Client, Node, encode, finish, free_port


class SlowLink:
    """Forwards a port to a node's fleet port, and carries `rate` bytes a second back, if that is set."""

    def __init__(self, node):
        self.node, self.rate, self.carried, port = node, 0, 0, free_port()
        self.addr, self.server = f"127.0.0.1:{port}", socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            a, b = self.server.accept()[0], socket.socket()
            b.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
            if b.connect_ex(("127.0.0.1", self.node.fleet)):
                a.close()
                continue
            for pair in ((a, b, False), (b, a, True)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, a, b, back):
        with contextlib.suppress(OSError):
            while data := a.recv(max(100, self.rate // 20) if back and self.rate else 1 << 16):
                self.carried += len(data) * back
                time.sleep(len(data) / self.rate if back and self.rate else 0)
                b.sendall(data)
        for each in (a, b):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def book(node, count):
    client, since = Client(node.port), ["SINCE", 1] if CONTROL else []
    for first in range(0, count, 2000):
        numbers = range(first, first + 2000)
        client.sock.sendall(b"".join(encode(["COMMIT", "ID", n, *since, "PUT", n % 10, n]) for n in numbers))
        versions = [client.reply() for _ in numbers]
    return versions[-1]


capped = os.environ.get("HOW") != "link"
p = Node("p").init().primary()
link = SlowLink(p)
ship = Node("ship").follower(link.addr, "--source", link.addr, *["--max-rate", "4800bit"] * capped)
assert ship.reaches(put(p, "k", "v"), 30)
ship.stop()
version = book(p, 100_000)
link.rate, link.carried, began = 0 if capped else 1200, 0, time.time()
right = ship.start().reaches(version, 25)
print(ship.tail())
finish(
    right,
    f"after {time.time() - began:.0f} s and {link.carried} bytes the ship has version"
    f" {ship.status()['version']} of {version}",
)
