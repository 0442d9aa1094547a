"""9,000 clients each send one inline READ of 60 kB (as redis-cli --pipe or nc would), take the reply and stay
idle. The node has --max-buffer-mb 16 and --cache-mb 16. An idle connection may hold "a few buffers of 8 KiB".
CONTROL=1 sends the same READ as a RESP array.
"""
import os
import resource
import socket
import time

from rig import Node, encode, finish

CONTROL, CLIENTS = os.environ.get("CONTROL"), 9000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
node = Node("primary").init().primary("--max-buffer-mb", 16, "--cache-mb", 16)
words = ["READ"] + ["k" * 1000] * 60
request = encode(words) if CONTROL else " ".join(words).encode() + b"\r\n"
before, held = node.rss_mb(), []
for _ in range(CLIENTS):
    held.append(sock := socket.create_connection(("127.0.0.1", node.port), 30))
    sock.sendall(request)
    assert sock.recv(4096).startswith(b"*3")
time.sleep(12)
grown, counted = node.rss_mb() - before, node.status()["clients"]["buffered_bytes"] >> 20
finish(
    grown <= 16 + 256,
    (
        f"{CLIENTS} idle clients hold {grown} MB, {grown * 1024 // CLIENTS} KiB each, under "
        f"--max-buffer-mb 16; status counts {counted} MB"
    ),
)
