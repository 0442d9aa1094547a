"""A primary whose disk takes 3,000 reads and 3,000 writes a second takes a steady load of overwrites. Four
empty ships arrive in turn, and its spools are too small for their snapshots, so each holds a version of its
own. Commits must not be held up for seconds. CONTROL=1 leaves the ships out. Needs cc and libfuse3-dev.
"""
# Takes minutes
# Needs idle cores
import os
import subprocess
import threading
import time

from faults import CONTROL, own_mounts, read

own_mounts()
import atexit
import random

from rig import TMP, Client, Node, encode, finish, until

KEYS, RATE = 1_500_000, 420
subprocess.run(
    f"cc -O1 {os.path.dirname(__file__)}/slow_fs.c -o {TMP}/slowfs $(pkg-config --cflags --libs fuse3)",
    shell=True,
    check=True,
)
root = f"{TMP}/disk"
os.mkdir(root)
primary = Node("primary", root)
primary.state = f"{TMP}/primary.state"
primary.init().primary("--cache-mb", 256)


def pair(i):
    return ("PUT", b"k%08d" % i, os.urandom(100).hex())


client = Client(primary.port, 120)
for i in range(0, KEYS, 2000):
    client("COMMIT", *[word for j in range(i, i + 2000) for word in pair(j)])
primary.stop()
os.rename(root, f"{TMP}/below"), os.mkdir(root)
fs = subprocess.Popen(
    [f"{TMP}/slowfs", "-f", "-o", "max_threads=64", root],
    env={**os.environ, "BELOW": f"{TMP}/below"},
    stderr=subprocess.DEVNULL,
)
atexit.register(lambda: (primary.kill(), subprocess.run(["umount", "-l", root]), fs.kill()))
assert until(lambda: os.path.ismount(root), 10)
assert isinstance(read(primary.primary("--cache-mb", 32, "--spool-mb", 16), "k", 30), list), primary.tail()
client, due, waits = Client(primary.port, 120), [], []


def send():
    at = time.time()
    while True:
        at += 10 / RATE
        time.sleep(max(0, at - time.time()))
        due.extend([at] * 10)
        client.sock.sendall(b"".join(encode(("COMMIT", *pair(random.randrange(KEYS)))) for _ in range(10)))


def receive():
    while isinstance(client.reply(), int):
        waits.append(time.time() - due[len(waits)])


threading.excepthook = lambda _: None
for work in (send, receive):
    threading.Thread(target=work, daemon=True).start()


def p99(some):
    return sorted(some)[len(some) * 99 // 100]


time.sleep(20)
calm = p99(waits[5 * RATE :])
slow = ("--source", primary.addr, "--cache-mb", 16, "--max-rate", "3MB")
for i in range(4):
    if not CONTROL:
        Node(f"ship{i}").follower(primary.addr, *slow)
    time.sleep(8)
arrived = len(waits)
time.sleep(25)
during, held = p99(waits[arrived:]), primary.status()["store"]["held_memory_bytes"] >> 20
finish(during < max(2, 4 * calm), f"commits' p99: {calm:.2f} s before, {during:.2f} s after; {held} MiB held")
