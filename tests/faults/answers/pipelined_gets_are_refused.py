"""One client, alone on a primary with default settings, pipelines 400 times a small SET and a GET of 2 MB.
It reads each reply as it comes.

Every GET must give the document, since a pipeline is paused and not refused. CONTROL=1 sends READ for GET.
"""
import os

from rig import Client, Err, Node, encode, finish

node = Node("hq").init().primary()
client = Client(node.port, 120)
assert client("SET", "manifest/7", os.urandom(2_000_000)) == b"OK"
read = "READ" if os.environ.get("CONTROL") else "GET"
client.sock.sendall(
    b"".join(encode(["SET", f"sent/{n}", 1]) + encode([read, "manifest/7"]) for n in range(400))
)
errors = [reply for _ in range(800) if isinstance(reply := client.reply(), Err)]
finish(
    not errors, f"{len(errors)} of 400 reads refused, at a peak of {node.rss_mb('VmHWM')} MB: {errors[:1]}"
)
