"""A commit of 63 MB goes to a primary with --max-buffer-mb 128 and --cache-mb 16. Its memory must grow by no
more than those two and 64 MB. CONTROL=1 sends the same bytes as 63 commits.
"""
import os

from faults import CONTROL
from rig import Client, Node, finish

node = Node("hq").init().primary("--max-buffer-mb", 128, "--cache-mb", 16)
client, before = Client(node.port), node.rss_mb()
pairs = [(number, os.urandom(1 << 20)) for number in range(63)]
for commit in pairs if CONTROL else [[word for pair in pairs for word in pair]]:
    assert client("MSET", *commit) == b"OK"
grown = node.rss_mb("VmHWM") - before
finish(grown <= 128 + 16 + 64, f"the primary's memory peaked {grown} MB higher")
