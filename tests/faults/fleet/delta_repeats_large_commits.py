"""A follower has 20 large commits, and then misses 300,000 small ones. Another left just before the large
ones. The first one's delta must cost about what it missed, though a wider one could serve both.
CONTROL=1 lets the other take the large commits too.
"""
import os
import time

from faults import CONTROL
from rig import Client, Node, encode, finish

p = Node("p").init().primary()
early, late = Node("early").follower(p.addr), Node("late").follower(p.addr)
c = Client(p.port, 120)


def leave(node, version):
    assert node.reaches(version, 60)
    time.sleep(3)  # for its report
    node.stop()


last = c("COMMIT", "PUT", "first", "1")
if not CONTROL:
    leave(early, last)
for i in range(20):
    last = c("COMMIT", *[w for j in range(5000) for w in ("PUT", f"large/{i}/{j}", os.urandom(200))])
if CONTROL:
    leave(early, last)
leave(late, last)
for i in range(300):
    c.sock.sendall(b"".join(encode(("COMMIT", "PUT", f"small/{j}", i)) for j in range(1000)))
    last = max(c.reply() for _ in range(1000))
time.sleep(25)  # until the primary has dropped its steps
assert late.start().reaches(last, 60)
received = late.status()["fleet_bytes_received"]
finish(received < 1e6, f"1,000 short values took {received / 1e6:.2f} MB")
