"""A primary whose disk takes 3,000 reads and 3,000 writes a second, and whose data is far larger than its
cache, takes a steady load of overwrites. One follower returns after an absence. Commits must not be held up
for seconds.
CONTROL=1 leaves the follower away. Needs cc and libfuse3-dev.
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

keys, rate, cache = (int(os.environ.get(k, d)) for k, d in (("KEYS", 1500000), ("RATE", 420), ("CACHE", 32)))
subprocess.run(
    f"cc -O1 {os.path.dirname(__file__)}/slow_fs.c -o {TMP}/slowfs $(pkg-config --cflags --libs fuse3)",
    shell=True,
    check=True,
)
root = f"{TMP}/disk"
os.mkdir(root)
p = Node("p", root)
p.state = f"{TMP}/p.state"
p.init().primary("--cache-mb", 256)
f = Node("f").follower(p.addr, "--cache-mb", 256)


def pair(i):
    return ("PUT", b"k%08d" % i, os.urandom(100).hex())


c = Client(p.port, 120)
for i in range(0, keys, 2000):
    last = c("COMMIT", *[w for j in range(i, i + 2000) for w in pair(j)])
assert f.reaches(last, 60)
f.stop()
for i in range(keys // 20000):  # what the follower misses
    c("COMMIT", *[w for j in random.sample(range(keys), 1000) for w in pair(j)])
p.stop()
os.rename(root, f"{TMP}/below"), os.mkdir(root)
fs = subprocess.Popen(
    [f"{TMP}/slowfs", "-f", "-o", "max_threads=64", root],
    env={**os.environ, "BELOW": f"{TMP}/below"},
    stderr=subprocess.DEVNULL,
)
atexit.register(lambda: (p.kill(), subprocess.run(["umount", "-l", root]), fs.kill()))
assert until(lambda: os.path.ismount(root), 10)
assert isinstance(read(p.primary("--cache-mb", cache), "k", 30), list), p.tail()
c, due, waits = Client(p.port, 120), [], []


def send():
    at = time.time()
    while True:
        at += 10 / rate
        time.sleep(max(0, at - time.time()))
        due.extend([at] * 10)
        c.sock.sendall(b"".join(encode(("COMMIT", *pair(random.randrange(keys)))) for _ in range(10)))


def receive():
    while isinstance(c.reply(), int):
        waits.append(time.time() - due[len(waits)])


threading.excepthook = lambda _: None
for work in (send, receive):
    threading.Thread(target=work, daemon=True).start()


def p99(w):
    return sorted(w)[len(w) * 99 // 100]


time.sleep(5)
a = len(waits)
time.sleep(15)
b = len(waits)
if not CONTROL:
    f.start(0)
time.sleep(35)
calm, during = p99(waits[a:b]), p99(waits[b:])
finish(
    during < max(2, 4 * calm),
    (
        f"commits' p99 at {rate}/s: {calm:.2f} s before, {during:.2f} s after; the follower is"
        f" {f.status().get('state', 'away')}"
    ),
)
