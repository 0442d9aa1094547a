"""A commit with an ID is made. Its resend over HTTP meets full client buffers, and must not be told NOSPACE,
which means that nothing changed. CONTROL=1 leaves the buffers free.
"""
import json
import socket
import time

from faults import CONTROL
from rig import Client, Node, encode, finish, free_port

port = free_port()
node = Node("p").init().primary("--http", f"127.0.0.1:{port}", "--max-buffer-mb", "16")
body = json.dumps(
    {"id": "a", "since": 1, "ops": [{"op": "put", "key": "a", "value": "x" * 4_000_000}]}
).encode()
assert isinstance(node.call("COMMIT", "ID", "a", "SINCE", 1, "PUT", "a", "x" * 4_000_000), int)
time.sleep(2)
if not CONTROL:
    hoarder = Client(node.port)
    hoarder.sock.sendall(encode(["SET", "b", "x" * 14_000_000])[:-10])
    time.sleep(0.5)
web = socket.create_connection(("127.0.0.1", port), 20)
head = b"POST /v1/commit HTTP/1.1\r\nContent-Type: application/json\r\nExpect: 100-continue\r\n"
web.sendall(head + b"Content-Length: %d\r\n\r\n" % len(body))
status = web.makefile("rb").readline().decode().strip()
finish("507" not in status, f"the resend of a commit that was made gets {status}")
