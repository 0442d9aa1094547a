"""A primary whose disk takes 3,000 operations a second has records with a document of 2.1 kB among every
four, and takes a steady load of overwrites. Eight ships return after an absence. Commits read the disk first,
so they must not be held up for seconds.
CONTROL=1 makes the documents 1.9 kB. Needs cc and libfuse3-dev.
"""
# Takes minutes
# Needs idle cores
from faults import CONTROL, own_mounts, put, read

own_mounts()
import os
import random
import threading
import time

from scale_rig import fill, setting, ship, slow_down
from rig import TMP, Client, Node, encode, finish

KEYS, RATE, root = 400_000, setting("RATE", 420), f"{TMP}/disk"
os.mkdir(root)
primary = Node("primary", root)
primary.state = f"{TMP}/primary.state"
primary.init().primary("--cache-mb", 256)
first = put(primary, "first", "1")
ships = [ship(f"ship{i}", primary.addr, "--cache-mb", 16) for i in range(8)]
for node in ships:
    assert node.reaches(first, 60)
    node.stop()


def pair(i):
    return b"%08d" % i, os.urandom(100).ljust(900 if i % 4 else 1900 if CONTROL else 2100, b".")


fill(primary, range(KEYS), pair)
primary.stop()
slow_down(root, primary)
assert isinstance(read(primary.primary("--cache-mb", 32), "k", 30), list), primary.tail()
client, due, waits = Client(primary.port, 120), [], []


def send():
    at = time.time()
    while True:
        at += 10 / RATE
        time.sleep(max(0, at - time.time()))
        due.extend([at] * 10)
        client.sock.sendall(
            b"".join(encode(("COMMIT", "PUT", *pair(random.randrange(KEYS)))) for _ in range(10))
        )


def receive():
    while isinstance(client.reply(), int):
        waits.append(time.time() - due[len(waits)])


def p99(some):
    return sorted(some)[len(some) * 99 // 100]


threading.excepthook = lambda _: None
for work in (send, receive):
    threading.Thread(target=work, daemon=True).start()
time.sleep(20)
returned = len(waits)
for node in ships:
    node.start(0)
time.sleep(45)
calm, during = p99(waits[5 * RATE : returned]), p99(waits[returned:])
most = max(node.status()["fleet_bytes_received"] for node in ships)
finish(
    during < max(2, 4 * calm),
    f"commits' p99: {calm:.2f} s before, {during:.2f} s after;"
    f" in 45 s no ship got more than {most / 1e6:.2f} MB",
)
