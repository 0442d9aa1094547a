"""A depot put back from an old copy has lost the only list that names a newcomer, and `promote` loses what
that one confirmed.

A primary with --sync-followers 1 feeds a standby and a depot, whose directory is backed up. The standby's
link is cut. A ship joins, and counts since the depot has listed it. The depot crashes, and the ship confirms
200 commits. The primary is killed. The depot's directory is put back from the backup, with its witness
untouched, and it is started. The standby is promoted without --force while the ship is running. That must
exit 6, or keep the commits.
CONTROL=1 starts the depot on the directory that it had. WIPED=1 starts it with no directory and no witness.
HELD=1 has the depot crash only after the commits, so that its witness knows of them.
"""
import contextlib
import os
import shutil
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


primary, standby, depot, ship = Node("primary").init(), Node("standby"), Node("depot"), Node("ship")
link = Link(primary.fleet)
primary.primary("--sync-followers", 1)
standby.follower(link.addr)
depot.follower(primary.addr)
first = primary.call("COMMIT", "PUT", "first", "1")
assert standby.reaches(first, 20) and depot.reaches(first, 20)
time.sleep(2)
depot.stop()
shutil.copytree(depot.dir, f"{TMP}/backup")
assert depot.start().reaches(second := primary.call("COMMIT", "PUT", "second", "2"), 20) and standby.reaches(
    second, 20
)
time.sleep(2)
link.cut()
assert ship.follower(primary.addr).reaches(second, 20)
time.sleep(3)
if not os.environ.get("HELD"):
    depot.kill()
client, keys = Client(primary.port), [f"cargo/{n}" for n in range(200)]
assert all(isinstance(client("COMMIT", "PUT", key, "aboard"), int) for key in keys)
time.sleep(1)
depot.kill()
primary.kill()
if not os.environ.get("CONTROL"):
    shutil.rmtree(depot.dir)
    shutil.rmtree(depot.state) if os.environ.get("WIPED") else shutil.copytree(f"{TMP}/backup", depot.dir)
depot.start()
time.sleep(3)
print("the depot is", depot.status()["state"], "and the ship has version", ship.call("VERSION")[0])
standby.stop()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key")
print(f"promote exits {code}: {said}")
if code != 0:
    finish(code == 6, f"promote exits {code}")
standby.primary()
ship.stop()
ship.follower(standby.addr).reaches(standby.call("VERSION")[0], 20)
lost = [node.call("READ", *keys)[2].count(None) for node in (standby, ship)]
finish(
    lost == [0, 0],
    (
        f"promote exits 0 without --force; of 200 acknowledged commits the new primary lacks {lost[0]}, the"
        f" ship {lost[1]}"
    ),
)
