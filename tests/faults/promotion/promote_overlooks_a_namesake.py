"""Two ships have one --name and no --fleet-listen. `promote` takes word of one for word of both, and loses
what the other confirmed.

A primary with --sync-followers 1 feeds a standby and two ships. The second ship is offline for 13 s. The
standby and the first ship lose their link to the primary. The second ship is back, confirms 200 commits and
goes offline. The primary is killed, and the standby is promoted without --force. That must exit 6, or keep
the commits.
NEWCOMER=1 has the second ship join only after the cut. CONTROL=1 gives the ships different names.
"""
import contextlib
import os
import socket
import subprocess
import threading
import time

from rig import BIN, TMP, Client, Node, finish, free_port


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


def sail(ship, name, addresses):
    ship.proc = subprocess.Popen(
        [
            BIN,
            "follower",
            ship.dir,
            "--state-dir",
            ship.state,
            "--name",
            name,
            "--listen",
            f"127.0.0.1:{ship.port}",
            "--primary",
            addresses,
            "--token-file",
            f"{TMP}/join.token",
        ],
        stdout=open(ship.log, "ab"),
        stderr=subprocess.STDOUT,
    )
    return ship


primary, standby, one, two = Node("primary").init(), Node("standby"), Node("one"), Node("two")
link, second = Link(primary.fleet), "other ship" if os.environ.get("CONTROL") else "ship"
primary.primary("--sync-followers", 1)
standby.follower(link.addr)
first = primary.call("COMMIT", "PUT", "first", "1")
assert sail(one, "ship", f"{link.addr},{standby.addr}").reaches(first, 20)
if not os.environ.get("NEWCOMER"):
    assert sail(two, second, f"{primary.addr},{standby.addr}").reaches(first, 20)
    time.sleep(2)
    two.stop()
    time.sleep(10)
time.sleep(3)
link.cut()
assert sail(two, second, f"{primary.addr},{standby.addr}").reaches(first, 20)
client, keys = Client(primary.port, 10), []
with contextlib.suppress(TimeoutError):
    while len(keys) < 200 and isinstance(client("COMMIT", "PUT", key := f"cargo/{len(keys)}", "aboard"), int):
        keys.append(key)
two.stop()
primary.kill()
time.sleep(8)
standby.stop()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key")
print(f"promote exits {code}: {said}")
if code != 0 or not keys:
    finish(code in (0, 6), f"promote exits {code}, with {len(keys)} commits acknowledged")
standby.primary()
sail(two, second, f"{primary.addr},{standby.addr}").reaches(standby.call("VERSION")[0], 20)
lost = [node.call("READ", *keys)[2].count(None) for node in (standby, two)]
finish(
    lost == [0, 0],
    (
        f"promote exits 0 without --force; of {len(keys)} acknowledged commits the new primary lacks"
        f" {lost[0]}, the ship {lost[1]}"
    ),
)
