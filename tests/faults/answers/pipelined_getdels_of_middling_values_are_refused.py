"""One client pipelines 3,000 GETDELs of 60 kB each at a primary with 64 MiB of buffers, and reads the replies
as they come. None may be refused. COUNT and BUFFER_MB change those figures.

CONTROL=1 makes the values larger, at 70 kB.
"""
import os
import threading

from faults import CONTROL
from rig import Client, Err, Node, encode, finish

COUNT, VALUE = int(os.environ.get("COUNT", 3000)), b"v" * (70_000 if CONTROL else 60_000)
p = Node("p").init().primary("--max-buffer-mb", os.environ.get("BUFFER_MB", 64))
client = Client(p.port, 120)
for first in range(0, COUNT, 100):
    words = [word for n in range(first, first + 100) for word in ("PUT", f"job/{n}", VALUE)]
    assert isinstance(client("COMMIT", *words), int)
requests = b"".join(encode(["GETDEL", f"job/{n}"]) for n in range(COUNT))
threading.Thread(target=client.sock.sendall, args=[requests], daemon=True).start()
refused = [reply for _ in range(COUNT) if isinstance(reply := client.reply(), Err)]
finish(not refused, f"{len(refused)} of {COUNT} were refused: {refused[:1]}")
