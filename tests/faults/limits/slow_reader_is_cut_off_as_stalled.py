"""With the default --stall-timeout of 30 s, a peer is closed only if it moves under 16 KiB of a reply in that
time. A client (small window, 1,400-byte segments, as on a narrow link) reads a 1 MB value at a steady 1,000
bytes a second, which is 29 KiB in 30 s, for 70 s, and then at full speed. It must get the whole reply.
CONTROL=1 reads at 12,000.
"""
import os
import socket
import time

from rig import Node, encode, finish

RATE, SIZE = 12000 if os.environ.get("CONTROL") else 1000, 1_000_000
node = Node("primary").init().primary()
node.call("SET", "document", "d" * SIZE)
sock = socket.socket()
sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
sock.settimeout(20)
sock.connect(("127.0.0.1", node.port))
sock.sendall(encode(["READ", "document"]))
began, got, closed_at = time.time(), 0, None
while got < SIZE and (data := sock.recv(1000)):
    got += len(data)
    if time.time() < began + 70:
        time.sleep(max(0, began + got / RATE - time.time()))
        if not closed_at and node.status()["clients"]["connected"] < 2:
            closed_at = time.time() - began, got
print("the node closed the connection at (s, bytes read):", closed_at)
finish(got >= SIZE, f"a client that read {RATE * 30 // 1024} KiB in each 30 s got {got} of {SIZE} bytes")
