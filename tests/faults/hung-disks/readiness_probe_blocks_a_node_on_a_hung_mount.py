"""A follower's mount hangs, and probes go on asking for /readyz.

/healthz should still answer, and so should a read of a key that is in the cache.
The disk is a FUSE mount in a namespace of the script's own, so it needs root. CONTROL=1 leaves the /readyz
probes out.
"""
import os
import socket
import subprocess
import time

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
import atexit

from rig import TMP, Node, finish, free_port, until

backing, disk, fault = f"{TMP}/backing", f"{TMP}/disk", f"{TMP}/fault"
os.mkdir(backing), os.mkdir(disk)
sh(
    "cc",
    "-o",
    f"{TMP}/fs",
    f"{os.path.dirname(os.path.abspath(__file__))}/hanging_fs.c",
    "-I/usr/include/fuse3",
    "-lfuse3",
)
fs = subprocess.Popen([f"{TMP}/fs", backing, fault, disk])
atexit.register(lambda: (fs.kill(), fs.wait(), subprocess.run(["umount", "-l", disk])))
assert until(lambda: os.path.ismount(disk), 10)


def hang(what):
    with open(fault, "w") as file:
        file.write(what)


def get(path, timeout):
    try:
        with socket.create_connection(("127.0.0.1", port), timeout) as s:
            s.sendall(b"GET %b HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" % path)
            return s.recv(12)[9:] == b"200"
    except OSError:
        return False


primary, ship, port = Node("primary").init().primary(), Node("ship"), free_port()
ship.dir = f"{disk}/ship"
ship.follower(primary.addr, "--http", f"127.0.0.1:{port}", "--cache-mb", 64)
assert (
    ship.reaches(put(primary, "cargo", 1), 20)
    and isinstance(read(ship, "cargo"), list)
    and get(b"/readyz", 2)
)
hang("all")
time.sleep(2)
ready = [] if CONTROL else [get(b"/readyz", 1) for _ in range(8)]
healthy = sum(get(b"/healthz", 1) for _ in range(8))
reads = sum(isinstance(ship.call("READ", "cargo", timeout=1), list) for _ in range(8))
hang("")
finish(
    healthy == reads == 8,
    f"answered: {sum(ready)} of {len(ready)} /readyz, then {healthy} of 8 /healthz and {reads} of 8 reads",
)
