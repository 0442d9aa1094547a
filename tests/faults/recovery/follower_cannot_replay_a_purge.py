"""A database of 16 KiB pages, and a follower whose data has outgrown its cache. One commit purges most keys
of a range. The follower shows that version, is killed, and restarts while the primary is down. No disk has
failed, so it must serve that version with no link.
CONTROL=1 purges the same keys in four commits.
"""
import os

from faults import CONTROL, put, read
from rig import Client, Node, finish

ROWS, ONE_KEPT_IN = 464_000, 16


def key(i):
    return b"row/%07d" % i


p = Node("p").init("--page-size", 16384).primary("--cache-mb", 1500)
client = Client(p.port, 120)
for first in range(0, ROWS, 4000):
    rows = [w for i in range(first, first + 4000) for w in ("PUT", key(i), b"%07d in transit, " % i * 50)]
    assert isinstance(client("COMMIT", *rows), int)
for i in range(156):
    last = put(p, f"scan/{i}", os.urandom(4 << 20))
# With any cap on its rate, as on a ship, it gets no leaf patches and makes its own.
f = Node("f").follower(p.addr, "--cache-mb", 384, "--max-rate", "2000MB")
assert f.reaches(last, 200)
f.stop()
f.start()
for i in range(5):
    assert f.reaches(put(p, "tick", i), 60)

parts = 4 if CONTROL else 1
for part in range(parts):
    rows = range(ROWS * part // parts, ROWS * (part + 1) // parts)
    last = client("COMMIT", *[w for i in rows if i % ONE_KEPT_IN for w in ("DEL", key(i))])
    assert f.reaches(last, 60)
f.kill()
p.kill()
reply = read(f.start(), key(1), 20)
finish(
    isinstance(reply, list) and (reply[0], reply[2]) == (last, [None]),
    f"it had shown version {last}, and now answers {str(reply)[:160]}",
)
