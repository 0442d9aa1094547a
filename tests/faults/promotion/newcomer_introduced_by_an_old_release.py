"""In a mixed fleet a newcomer counts toward --sync-followers though no list that survives has it, and
`promote` loses its commits.

A primary with --sync-followers 1 feeds a standby, and a depot that still runs 0.1.0 ($TIDEMARK_OLD). The
standby's link is cut. A ship joins. The depot is stopped for a while, and the ship confirms 200 commits. The
primary is killed, the depot is back, and the standby is promoted without --force while the ship is running.
That must exit 6, or keep the commits.
CONTROL=1 has the depot run the new release.
"""
import os
import socket
import threading
import time

import rig
from rig import TMP, Client, Node, finish, free_port

NEW, OLD = rig.BIN, rig.BIN if os.environ.get("CONTROL") else os.environ["TIDEMARK_OLD"]
primary, standby, depot, ship = Node("primary").init(), Node("standby"), Node("depot"), Node("ship")
link, sockets = socket.create_server(("127.0.0.1", free_port())), []


def carry(source, target):
    try:
        while data := source.recv(1 << 16):
            target.sendall(data)
    except OSError:
        pass


def forward():
    try:
        while True:
            near, far = link.accept()[0], socket.create_connection(("127.0.0.1", primary.fleet))
            sockets.extend((near, far))
            for pair in ((near, far), (far, near)):
                threading.Thread(target=carry, args=pair, daemon=True).start()
    except OSError:
        pass


def start_depot():
    rig.BIN = OLD
    depot.follower(primary.addr)
    rig.BIN = NEW


primary.primary("--sync-followers", 1)
threading.Thread(target=forward, daemon=True).start()
standby.follower(f"127.0.0.1:{link.getsockname()[1]}")
start_depot()
first = primary.call("COMMIT", "PUT", "first", "1")
assert standby.reaches(first, 20) and depot.reaches(first, 20)
time.sleep(3)
for each in (link, *sockets):
    each.shutdown(socket.SHUT_RDWR)
time.sleep(1)
ship.follower(primary.addr).reaches(first, 20)
time.sleep(3)
depot.stop()
client = Client(primary.port)
assert all(isinstance(client("COMMIT", "PUT", f"cargo/{n}", n), int) for n in range(200))
primary.kill()
start_depot()
standby.stop()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key")
print(said)
lost = standby.primary().call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None) if code == 0 else 0
finish(
    code in (0, 6) and lost == 0,
    f"promote exits {code} without --force; the new primary lacks {lost} of 200 acknowledged commits",
)
