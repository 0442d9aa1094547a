"""A standby that was cut off when --sync-followers was turned on is promoted by the lax rule, and confirmed
commits are lost.

A primary feeds a standby and a ship. The ship is offline for 13 s. The standby's link is cut. The primary is
restarted with --sync-followers 1. The ship is back, confirms 200 commits and goes offline. The primary is
killed, and the standby is promoted without --force. That must exit 6, or keep the commits. CONTROL=1 has
--sync-followers 1 from the start.
"""
import contextlib
import os
import socket
import threading
import time

from rig import TMP, Client, Node, finish, free_port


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


primary, standby, ship = Node("primary").init(), Node("standby"), Node("ship")
link = Link(primary.fleet)
primary.primary(*(("--sync-followers", 1) if os.environ.get("CONTROL") else ()))
standby.follower(link.addr)
ship.follower(f"{primary.addr},{standby.addr}")
first = primary.call("COMMIT", "PUT", "first", "1")
assert standby.reaches(first, 20) and ship.reaches(first, 20)
time.sleep(2)
ship.stop()
time.sleep(13)
link.cut()
primary.stop()
primary.primary("--sync-followers", 1)
ship.start()
client, keys = Client(primary.port), [f"cargo/{n}" for n in range(200)]
assert all(isinstance(client("COMMIT", "PUT", key, "aboard"), int) for key in keys)
ship.stop()
primary.kill()
time.sleep(3)
standby.stop()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key")
print(f"promote exits {code}: {said}")
if code != 0:
    finish(code == 6, f"promote exits {code}")
standby.primary()
ship.start().reaches(standby.call("VERSION")[0], 20)
lost = [node.call("READ", *keys)[2].count(None) for node in (standby, ship)]
finish(
    lost == [0, 0],
    (
        f"promote exits 0 without --force; of 200 acknowledged commits the new primary lacks {lost[0]}, the"
        f" ship {lost[1]}"
    ),
)
