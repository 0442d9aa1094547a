"""Under --sync-followers 1, the follower's link has 9.6 kbit/s and a round trip of 600 ms, and is reset every
7 s. A client pipelines 1,000 commits with an ID and no SINCE, which overwrite ten keys. They must be
acknowledged within 40 s. CONTROL=1 gives each a SINCE.
"""
import contextlib
import queue
import socket
import threading
import time

from faults import CONTROL, put
from rig import Client, Node, encode, finish, free_port

RATE, ROUND_TRIP, LIFE, COUNT = 1200, 0.6, 7, 1000


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def close(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def take(source, line):
    free = 0
    with contextlib.suppress(OSError):
        while data := source.recv(200):
            free = max(free, time.time()) + len(data) / RATE
            line.put((free + ROUND_TRIP / 2, data))
    line.put((0, b""))


def give(source, target, line):
    with contextlib.suppress(OSError):
        while (item := line.get())[1]:
            time.sleep(max(0, item[0] - time.time()))
            target.sendall(item[1])
    close(source, target)


def serve():
    while True:
        a, b = server.accept()[0], socket.create_connection(("127.0.0.1", p.fleet))
        connections.extend([a, b])
        for source, target in ((a, b), (b, a)):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            line = queue.Queue()
            spawn(take, source, line)
            spawn(give, source, target, line)


def drop():
    while True:
        close(*connections)
        time.sleep(LIFE)


p = Node("p").init().primary("--sync-followers", 1)
port, connections = free_port(), []
server = socket.create_server(("127.0.0.1", port))
spawn(serve)
ship = Node("ship").follower(f"127.0.0.1:{port}", "--source", f"127.0.0.1:{port}")
put(p, "k", "v")
spawn(drop)
client, since, began = Client(p.port, 40), ["SINCE", 1] * CONTROL, time.time()
client.sock.sendall(b"".join(encode(["COMMIT", "ID", n, *since, "PUT", n % 10, n]) for n in range(COUNT)))
count = 0
with contextlib.suppress(TimeoutError):
    while count < COUNT:
        client.sock.settimeout(max(0.01, began + 40 - time.time()))
        assert isinstance(client.reply(), int)
        count += 1
finish(count == COUNT, f"{count} of {COUNT} commits were acknowledged in {time.time() - began:.0f} s")
