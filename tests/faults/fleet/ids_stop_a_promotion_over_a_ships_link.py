"""Clients give IDs without SINCE. The primary dies, and the heir lacks one commit that a ship has, behind a
link of 2 Mbit/s. promote must fetch that commit and succeed. CONTROL=1 gives each commit a SINCE.
"""
import contextlib
import socket
import threading
import time

from faults import CONTROL, put
from rig import TMP, Client, Node, encode, finish, free_port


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


p, ship = Node("p").init().primary("--sync-followers", 1), Node("ship")
link = SlowLink(ship)
ship.follower(p.addr, "--source", p.addr, "--advertise", link.addr)
heir = Node("heir").follower(p.addr, "--source", p.addr)
assert heir.reaches(book(p, 300_000), 20)
time.sleep(3)
heir.stop()
put(p, "last", "acknowledged")
p.kill()
link.rate, link.carried = 250_000, 0
code, text = heir.tool("promote", "--key-file", f"{TMP}/primary.key")
print(text)
finish(code == 0, f"promote exited {code}, after {link.carried} bytes from the ship for one commit")
