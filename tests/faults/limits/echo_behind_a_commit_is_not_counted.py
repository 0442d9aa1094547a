"""Forty clients each pipeline a commit and a 15 MB ECHO while the one sync follower is away (lead N5).

Memory must stay within --max-buffer-mb 64 plus 256 MB. CONTROL=1 leaves the commit out.
"""
import os
import time

from rig import Client, Node, encode, finish

node = Node("hq").init().primary("--sync-followers", 1, "--max-buffer-mb", 64, "--cache-mb", 16)
commit = b"" if os.environ.get("CONTROL") else encode(["SET", "slot/1", "TW-1"])
before, clients = node.rss_mb(), []
for _ in range(40):
    clients.append(Client(node.port, 0.3))
    try:
        clients[-1].sock.sendall(commit + encode(["ECHO", b"e" * 15_000_000]))
    except OSError:
        pass
    time.sleep(0.1)
grown = node.rss_mb() - before
finish(grown < 64 + 256, f"memory grew by {grown} MB under --max-buffer-mb 64")
