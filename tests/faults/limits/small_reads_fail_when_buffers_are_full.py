"""Clients that do not read their replies fill --max-buffer-mb. Requests and replies under 8 KiB must still
work: a READ of one 5,000-byte value, a RANGE of 200 short records, CHANGES of 60, and the same over HTTP.
CONTROL=1 leaves the deaf clients out.
"""
import http.client
import os
import time

from rig import Client, Err, Node, encode, finish, free_port

web = free_port()
node = Node("primary").init().primary("--max-buffer-mb", 8, "--http", f"127.0.0.1:{web}")
node.call(
    "MSET", "document", "d" * 5000, "page", "p" * 100000, *(x for i in range(200) for x in (f"k{i:03}", "v"))
)
deaf = []
for _ in range(0 if os.environ.get("CONTROL") else 60):
    deaf.append(client := Client(node.port))
    client.sock.sendall(encode(["RANGE", "k", "l", "LIMIT", 100]) * 1500)
time.sleep(2)
print("buffered MB:", node.status()["clients"]["buffered_bytes"] / 2**20)
failed = []
for request in (
    ["READ", "k001"],
    ["READ", "document"],
    ["RANGE", "k", "l"],
    ["CHANGES", 0, "k", "l", "LIMIT", 60],
):
    reply = node.call(*request)
    print(request, "->", reply if isinstance(reply, Err) else "answered")
    failed += [request[0]] * isinstance(reply, Err)
link = http.client.HTTPConnection("127.0.0.1", web, timeout=10)
link.request("GET", "/v1/keys/document")
status = link.getresponse().status
print("GET /v1/keys/document ->", status)
failed += ["GET"] * (status != 200)
finish(not failed, f"{len(failed)} of 5 reads with replies under 5.2 kB were refused: {failed}")
