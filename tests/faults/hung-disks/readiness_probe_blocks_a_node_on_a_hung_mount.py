"""A follower's mount hangs, and probes go on asking for /readyz.

/healthz should still answer, and so should a read of a key that is in the cache.
The disk is a FUSE mount in a namespace of the script's own, so it needs root. CONTROL=1 leaves the /readyz
probes out.
"""
import socket
import time

from faults import CONTROL, own_mounts, put, read

own_mounts()
from hanging_disk import hang, mount
from rig import Node, finish, free_port

disk = mount()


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
