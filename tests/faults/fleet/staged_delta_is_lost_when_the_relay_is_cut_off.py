"""A relay and its follower (--source) come back together and take a delta of 100 MB. At 70 MB the relay's own
link is down for 8 s. Neither process stops, and the link between them stays up.

Both should go on where they were, repeating at most 10 MiB. CONTROL=1 has the link down for only 1 s.
"""
import os
import socket
import threading
import time

from rig import Client, Node, finish, free_port, until

primary = Node("primary").init().primary()
first = primary.call("COMMIT", "PUT", "a", 1)
port, up, links = free_port(), True, []
listener = socket.create_server(("127.0.0.1", port))


def carry(one, other):  # at about 10 MB/s
    try:
        while data := one.recv(1 << 16):
            other.sendall(data)
            time.sleep(len(data) / 10e6)
    except OSError:
        pass
    hang_up(one, other)


def hang_up(*ends):
    for end in ends:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def forward():
    while True:
        caller = listener.accept()[0]
        try:
            ends = (caller, socket.create_connection(("127.0.0.1", primary.fleet))) if up else ()
        except OSError:
            ends = ()
        links.extend(ends)
        for pair in (ends, ends[::-1]) if ends else ():
            threading.Thread(target=carry, args=pair, daemon=True).start()
        del caller


threading.Thread(target=forward, daemon=True).start()
relay = Node("relay").follower(f"127.0.0.1:{port}")
cabin = Node("cabin").follower(f"127.0.0.1:{port}", "--source", relay.addr)
assert cabin.reaches(first, 20)

up = False
hang_up(*links)
client = Client(primary.port, 100)
for batch in range(25):
    last = client(
        "COMMIT", *[x for i in range(4000) for x in ("PUT", f"k{batch:03}{i:05}", os.urandom(1000))]
    )
time.sleep(5)
up = True


def received(node):
    return node.status()["fleet_bytes_received"] / 1e6


assert until(lambda: received(cabin) > 70, 60)
assert cabin.status()["version"] == first
up = False
hang_up(*links)
time.sleep(1 if os.environ.get("CONTROL") else 8)
up = True
assert cabin.reaches(last, 60)
finish(
    received(cabin) <= 101 + 10.5,
    (
        f"for a delta of 100 MB the relay received {received(relay):.0f} MB, and its follower"
        f" {received(cabin):.0f} MB"
    ),
)
