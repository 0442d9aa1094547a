"""An archiver's requests are held up now and then, as in a takeover, so a small one overtakes a large one.

Its points must still be in the order of their versions, and `restore --at` a point must give that point.
CONTROL=1 holds nothing up.
"""
import contextlib
import random
import re
import socket
import subprocess
import threading
import time

from faults import CONTROL
from rig import BIN, TMP, Client, Node, finish

ARCHIVE = f"{TMP}/archive"
p, archiver = Node("p").init().primary(), Node("archiver")
listener = socket.create_server(("127.0.0.1", archiver.port))
luck = random.Random(1)


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"MAKE" in data and not CONTROL and luck.random() < 0.5:
                time.sleep(0.15)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def accept():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", p.port))
        for way in (ends, ends[::-1]):
            threading.Thread(target=carry, args=way, daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
archiver.proc = subprocess.Popen([BIN, "archive", f"127.0.0.1:{archiver.port}", ARCHIVE, "--every", "100ms"])
client = Client(p.port)
for i in range(2000):
    client("COMMIT", "PUT", i % 10, i)
    time.sleep(0.01)
archiver.stop()

listed = subprocess.run([BIN, "verify", ARCHIVE], capture_output=True, text=True, check=True).stdout
points = [int(version) for version in re.findall(r"^version (\d+)", listed, re.M)]
assert len(points) > 10
early = [a for a, b in zip(points, points[1:]) if a > b]
asked = (early or points)[-1]
got = int(
    re.search(r"to version (\d+)", Node("copy").tool("restore", "--from", ARCHIVE, "--at", asked)[1])[1]
)
finish(
    not early and got == asked,
    f"{len(early)} of {len(points)} points come before an older one; restore --at {asked} gives {got}",
)
