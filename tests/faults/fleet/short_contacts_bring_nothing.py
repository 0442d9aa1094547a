"""A thin link drops after every 100 kB. A follower must still get 3 MB, for little more than that.

CONTROL=1 never drops it.
"""
import os
import socket
import threading
import time
from contextlib import suppress

from faults import CONTROL
from rig import Node, finish, free_port, until

SIZE, CONTACT, carried = 3_000_000, 10**9 if CONTROL else 100_000, 0
p = Node("p").init().primary()
last = p.call("COMMIT", *[x for n in range(SIZE // 500) for x in ("PUT", f"k{n:06}", os.urandom(500))])
port = free_port()
server = socket.create_server(("127.0.0.1", port))


def pump(source, sink):
    global carried
    left = CONTACT
    with suppress(OSError):
        while left and (data := source.recv(min(left, 8192))):
            sink.sendall(data)
            left, carried = left - len(data), carried + len(data)
            time.sleep(len(data) / 250_000)
    time.sleep(0.1)
    for end in (source, sink):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        ends = server.accept()[0], socket.create_connection(("127.0.0.1", p.fleet))
        for pair in (ends, ends[::-1]):
            threading.Thread(target=pump, args=pair, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
ship = Node("ship").follower(f"127.0.0.1:{port}", "--source", f"127.0.0.1:{port}")
until(lambda: ship.reaches(last, 0) or carried > 2 * SIZE, 200)
done = ship.reaches(last, 1)
finish(
    done and carried < 1.3 * SIZE,
    f"after {carried:,} bytes the follower {'has' if done else 'lacks'} the {SIZE:,}",
)
