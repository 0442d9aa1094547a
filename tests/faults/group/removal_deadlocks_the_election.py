"""A group of four loses its primary during `group remove`. Only the removed member has the entry, and nobody
ever takes over.

The links to m2 and m3 fail for a moment, in which m4 is removed and the primary is killed. Then all links
work, and three of the four run, two of the three that were to remain. One must take over.
CONTROL=1 leaves the removal out, and sends a commit in its place.
"""
import contextlib
import os
import socket
import threading
import time

from group_rig import Group
from rig import Client, Node, finish, free_port


class Link:
    """A way to a port that can be cut and mended."""

    def __init__(self, port):
        self.port, self.up, self.sockets = port, True, []
        self.server = socket.create_server(("127.0.0.1", free_port()))
        self.addr = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                if not self.up:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for pair in ((near, far), (far, near)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=pair, daemon=True).start()

    def carry(self, source, target):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and self.up:
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.up = False
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


group = Group(1)
primary, links = group.members[0], []
for name in ("m2", "m3"):
    node = Node(name)
    links.append(Link(node.fleet))
    group.enlist(node, "--advertise", links[-1].addr)
group.enlist(Node("m4"))
assert group.whole() and group.primary() is primary
assert isinstance(primary.call("COMMIT", "PUT", "cargo", "aboard"), int)
time.sleep(1)
client = Client(primary.port)
for link in links:
    link.cut()
client.send(*(("COMMIT", "PUT", "more", "cargo") if os.environ.get("CONTROL") else ("GROUP", "REMOVE", "m4")))
time.sleep(0.2)
primary.kill()
for link in links:
    link.up = True
began = time.time()
successor = group.primary(30)
if not successor:
    group.describe()
    for member in group.members[1:]:
        member.stop()
        member.start()
    successor = group.primary(15)
finish(
    bool(successor),
    (
        f"{successor.name} took over after {time.time() - began:.1f} s"
        if successor
        else (
            "three of four members run, and none has taken over in 30 s, nor in 15 s after all three were"
            " restarted"
        )
    ),
)
