"""150 clients each start a BACKUP of a 60 MB database, take one piece and pause, as on slow links. The node
has --max-buffer-mb 16 and --cache-mb 16. It must refuse some, or keep within its caps. CONTROL=1 has them PIN
instead.
"""
import os
import time

from rig import Client, Err, Node, finish

CLIENTS = 150
node = Node("primary").init().primary("--max-buffer-mb", 16, "--cache-mb", 16)
loader = Client(node.port)
for i in range(60):
    loader("MSET", *(x for j in range(1000) for x in (f"k{i:02}{j:03}", os.urandom(1000))))
time.sleep(3)
before, held, refused = node.rss_mb(), [], 0
for _ in range(CLIENTS):
    held.append(client := Client(node.port))
    if os.environ.get("CONTROL"):
        client("PIN")
    else:
        refused += isinstance(client("BACKUP"), Err) or isinstance(client("NEXT"), Err)
time.sleep(15)
status, grown = node.status(), node.rss_mb() - before
counted = (status["clients"]["buffered_bytes"] + status["store"]["held_memory_bytes"]) >> 20
finish(
    grown <= 16 + 256,
    f"{CLIENTS} paused clients hold {grown} MB; {refused} were refused, and status counts {counted} MB",
)
