"""A commit of 63 MB goes to a primary with --max-buffer-mb 80 and --cache-mb 16. It must be taken, and its
memory must grow by no more than those two and 32 MB. CONTROL=1 sends the same bytes as 63 commits.
"""
# Known issue: large-commit-memory
import os

from faults import CONTROL
from rig import Client, Node, finish

node = Node("hq").init().primary("--max-buffer-mb", 80, "--cache-mb", 16)
client, before = Client(node.port, 120), node.rss_mb()
pairs = [(number, os.urandom(1 << 20)) for number in range(63)]
for commit in pairs if CONTROL else [[word for pair in pairs for word in pair]]:
    assert client("MSET", *commit) == b"OK"
grown = node.rss_mb("VmHWM") - before
finish(grown <= 80 + 16 + 32, f"the primary's memory peaked {grown} MB higher")
