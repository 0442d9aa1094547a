"""A node has a password, --max-buffer-mb 64 and --cache-mb 16. Strangers with no password open 3,000 HTTP
connections (of the 10,000 allowed), and each sends an unfinished head of 32,016 bytes, within the limit:
8,000 empty fields. The node must keep within its buffers. CONTROL=1 sends as many bytes in one unfinished
field.
"""
import json
import os
import resource
import socket
import time

from rig import TMP, Client, Node, finish, free_port

CLIENTS, web = 3000, free_port()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
open(f"{TMP}/password", "w").write("a-password\n")
node = Node("primary").init()
node.status = lambda: "NOAUTH" in node.call("PING")
node.primary(
    "--password-file",
    f"{TMP}/password",
    "--http",
    f"127.0.0.1:{web}",
    "--max-buffer-mb",
    64,
    "--cache-mb",
    16,
)
head = b"GET / HTTP/1.1\r\n" + (b"a:" + b"b" * 31998 if os.environ.get("CONTROL") else b"a:\r\n" * 8000)
before, held = node.rss_mb(), []
for _ in range(CLIENTS):
    held.append(sock := socket.create_connection(("127.0.0.1", web), 10))
    sock.sendall(head)
time.sleep(3)
client = Client(node.port)
client("AUTH", "a-password")
grown, counted = (
    node.rss_mb("VmHWM") - before,
    json.loads(client("STATUS"))["clients"]["buffered_bytes"] >> 20,
)
finish(
    grown <= 64 + 256,
    (
        f"{CLIENTS} strangers hold {grown} MB, {grown * 1024 // CLIENTS} KiB each, under "
        f"--max-buffer-mb 64; status counts {counted} MB"
    ),
)
