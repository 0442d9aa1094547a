"""One transaction within every listed limit deletes 40,000,000 one-byte keys (40 MB of keys), on an empty
database with --cache-mb 64 and the default 512 MB of buffers, while four other clients read. Memory must stay
within 256 MB of those, and no read may wait for the commit. CONTROL=1 sends the same 40 MB as 40,000 keys of
1,000 bytes.
"""
# Needs idle cores
import os
import threading
import time

from rig import Client, Node, finish

size, count = (1000, 4000) if os.environ.get("CONTROL") else (1, 4_000_000)
node = Node("primary").init().primary("--cache-mb", 64, "--network-threads", 2)
slowest = [0]


def read(client):
    while True:
        began = time.time()
        client("READ", "a")
        slowest[0] = max(slowest[0], time.time() - began)
        time.sleep(0.01)


threading.excepthook = lambda _: None
for _ in range(4):
    threading.Thread(target=read, args=(Client(node.port),), daemon=True).start()
request = b"*%d\r\n$3\r\nDEL\r\n" % (count + 1) + b"$%d\r\n%b\r\n" % (size, b"x" * size) * count
client = Client(node.port, 100)
client("MULTI")
for _ in range(10):
    client.sock.sendall(request)
    client.reply()
print("EXEC:", client("EXEC"))
peak = node.rss_mb("VmHWM")
finish(
    peak <= 64 + 512 + 256 and slowest[0] < 1,
    f"memory peaked at {peak} MB, and another client's READ waited {slowest[0]:.1f} s",
)
