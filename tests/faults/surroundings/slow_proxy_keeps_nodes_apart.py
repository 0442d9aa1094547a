"""A proxy takes 12 s to open each tunnel for a follower, and another 3 s for a group's members.

The group must form, and the follower must get its commit. CONTROL=1 makes both prompt.
"""
import select
import socket
import socketserver
import threading
import time

from faults import CONTROL, put
from group_rig import Group
from rig import Node, finish, free_port


def slow_proxy(seconds):
    class Tunnel(socketserver.BaseRequestHandler):
        def handle(self):
            near = self.request
            with socket.create_connection(near.recv(4096).split()[1].decode().split(":")) as far:
                time.sleep(0 if CONTROL else seconds)
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                    (far if source is near else near).sendall(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", free_port()), Tunnel)
    server.daemon_threads, server.handle_error = True, lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "%s:%d" % server.server_address


group = Group(size=0, options=("--cache-mb", 64, "--proxy", slow_proxy(3)))
for node in (Node("m1").init(), Node("m2"), Node("m3")):
    group.enlist(node)
began = time.time()
ship = Node("ship").follower(group.addrs, "--proxy", slow_proxy(12))
if not group.whole(60):
    finish(False, "the group did not form")
print(f"the group formed in {time.time() - began:.1f} s")
linked = ship.reaches(put(group.primary(), "cargo", 1), 90)
finish(linked, f"after {time.time() - began:.1f} s the follower is {ship.status()['state']}")
