"""Clients with the read-only password block in CHANGES, with `since`, LIMIT and BLOCK padded with leading
zeros to 16 MiB each. The node has --max-buffer-mb 128 and --cache-mb 16. It must refuse them, or keep within
its buffers.
CONTROL=1 sends the same bytes as an ECHO first, and blocks with short numbers.
"""
import json
import os
import time

from rig import TMP, Client, Node, finish

CONTROL, CLIENTS, BUFFER_MB = os.environ.get("CONTROL"), 40, 128
for name in ("full", "read"):
    open(f"{TMP}/{name}", "w").write(name + "-password\n")
node = Node("primary").init()
node.status = lambda: "NOAUTH" in node.call("PING")
node.primary(
    "--password-file",
    f"{TMP}/full",
    "--read-password-file",
    f"{TMP}/read",
    "--max-buffer-mb",
    BUFFER_MB,
    "--cache-mb",
    16,
)


def reader():
    client = Client(node.port)
    assert client("AUTH", "read-password") == b"OK"
    return client


version, before, held = reader()("VERSION")[0], node.rss_mb(), []
for _ in range(CLIENTS):
    client = reader()
    numbers = [str(n).encode() for n in (version, 10, 600000)]
    padded = [n.rjust(16 << 20, b"0") for n in numbers]
    try:
        if CONTROL:
            for word in padded:
                client("ECHO", word)
        since, limit, block = numbers if CONTROL else padded
        client.send("CHANGES", since, "a", "b", "LIMIT", limit, "BLOCK", block)
    except OSError:
        pass
    held.append(client)
    time.sleep(0.3)
time.sleep(12)
counted = json.loads(reader()("STATUS"))["clients"]["buffered_bytes"] >> 20
grown = node.rss_mb() - before
finish(
    grown <= BUFFER_MB + 256,
    (
        f"{CLIENTS} blocked readers hold {grown} MB under --max-buffer-mb {BUFFER_MB}; "
        f"status counts {counted} MB"
    ),
)
