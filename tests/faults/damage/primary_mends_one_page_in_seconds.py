"""A primary takes about an hour to mend 256 KiB of damage, with a follower on loopback that has all of it.

It loads 200,000 short records, 4 MB on disk, which a follower gets. The primary is stopped, 256 KiB of its
data file are zeroed, and it is started again. All keys should be readable within 90 s.
CONTROL=1 does the same to the follower.
"""
# Needs idle cores
import os
import random
import time

from rig import Client, Err, Node, finish, until

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
c = Client(p.port)
record = b'{"status":"in transit","port":"Rotterdam","weight":%d,"owner":"Tidewater Freight","notes":"none"}'
for i in range(0, 200_000, 500):
    c(
        "MSET",
        *[w for j in range(i, i + 500) for w in (b"shipment/%08d" % j, record % random.randrange(99999))],
    )
last = c("VERSION")[0]
assert f.reaches(last, 30)
node = f if os.environ.get("CONTROL") else p
node.stop()
with open(f"{node.dir}/data", "r+b") as data:
    content = data.read()
    start = next(
        at for at in range(1 << 20, len(content), 4096) if bytes(2048) not in content[at : at + (256 << 10)]
    )
    data.seek(start)
    data.write(bytes(256 << 10))
node.start().reaches(last, 20)
began = time.time()


def unreadable():
    return sum(isinstance(reader("READ", b"shipment/%08d" % j), Err) for j in range(0, 200_000, 100))


reader = Client(node.port)
before = unreadable()
assert before
mended = until(lambda: unreadable() == 0, 90, 5)
status = node.status()
finish(
    bool(mended),
    (
        f"after {time.time() - began:.0f} s, {status['repairs_applied']} repairs are done and"
        f" {status['damaged_ranges']} pages wait; of 2,000 sampled keys {before} got CORRUPT at first, and"
        f" {unreadable()} now"
    ),
)
