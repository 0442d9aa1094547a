"""RANGE and CHANGES must stop at 8 MiB and say where to go on. Here they answer "the reply would be larger
than 128 MiB".

1. GET /v1/range and /v1/changes, with the default limit, over two files of zeros, of 6 and 16 MiB. RESP reads
them. 2. CHANGES with LIMIT 1000000 over an index of 8-byte keys with empty values. RANGE reads it.
CONTROL=1 fills the files with letters, and gives the index values of 8 bytes.
"""
import http.client
import os

from rig import Client, Err, Node, finish, free_port

control, port = os.environ.get("CONTROL"), free_port()
primary = Node("primary").init().primary("--http", f"127.0.0.1:{port}")
client = Client(primary.port, 60)
for name, mib in (("a", 6), ("b", 16)):
    client("SET", f"file/{name}", (b"x" if control else b"\0") * (mib << 20))
for first in range(0, 1_000_000, 100_000):
    client(
        "MSET",
        *(
            word
            for n in range(first, first + 100_000)
            for word in (f"i{n:07}", "12345678" if control else "")
        ),
    )
assert isinstance(client("RANGE", "file/", "file0"), list) and isinstance(
    client("RANGE", "i", "j", "LIMIT", 1_000_000), list
)


def status(target):
    web = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    web.request("GET", target)
    response = web.getresponse()
    response.read()
    return response.status


statuses = [status(f"/v1/{path}start=file/&end=file0") for path in ("range?", "changes?since=0&")]
changes = client("CHANGES", 0, "i", "j", "LIMIT", 1_000_000)
finish(
    statuses == [200, 200] and isinstance(changes, list),
    (
        f"HTTP range and changes: {statuses}; CHANGES:"
        f" {changes if isinstance(changes, Err) else f'{len(changes[2])} operations'}"
    ),
)
