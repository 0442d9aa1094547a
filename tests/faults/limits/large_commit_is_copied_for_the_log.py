"""A commit of 63 MB must raise a primary's memory by less than two and a half times its size, and must be
there after a kill. CONTROL=1 sends the same bytes as 63 commits.
"""
import os

from faults import CONTROL
from rig import Client, Node, finish

node = Node("hq").init().primary("--cache-mb", 16)
client, before = Client(node.port, 120), node.rss_mb()
pairs = [(number, os.urandom(1 << 20)) for number in range(63)]
for commit in pairs if CONTROL else [[word for pair in pairs for word in pair]]:
    assert client("MSET", *commit) == b"OK"
grown = node.rss_mb("VmHWM") - before
node.kill()
node.start()
assert all(node.call("GET", key) == value for key, value in pairs)
finish(grown < 2.5 * 63, f"the primary's memory peaked {grown} MB higher")
