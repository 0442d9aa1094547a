"""A page above the leaves rots on a single primary, and one of the leaves below it on the follower. That
leaf's keys may be lost. The follower has a sound copy of the page and of every other leaf, so the primary
must mend those by itself, and `give-up` must not cost a key that the follower still reads.
CONTROL=1 leaves the follower's disk alone.
"""
import random
import time

from faults import CONTROL, read, sh
from rig import BIN, Client, Err, Node, finish, until

SEGMENT = 1 << 20
chance = random.Random(1)
rows = {b"box/%05d" % i: chance.randbytes(200) for i in range(20_000)}
p = Node("p").init().primary()
f = Node("f").follower(p.addr)
assert f.reaches(p.call("COMMIT", *[word for key, value in rows.items() for word in ("PUT", key, value)]), 30)
time.sleep(3)  # for the primary to note how far it has got
f.stop(), p.stop()


def rot(node, find):
    with open(f"{node.dir}/data", "r+b") as data:
        for at in find(data.read()):
            data.seek(at), data.write(b"\xff" * 32)


def segments_without_leaves(data):
    starts = {value[:8] for value in rows.values()}
    for at in range(0, len(data), SEGMENT):
        at = max(at, 4096)
        if not any(data[i : i + 8] in starts for i in range(at, at + 16384)):
            yield at + 100


def unreadable(node, keys):
    client = Client(node.port)
    return {key for key in keys if isinstance(reply := client("READ", key), Err) or reply[2] != [rows[key]]}


rot(p, segments_without_leaves)
read(p.start(), "zzz"), read(p, "aaa")
damaged = sorted(unreadable(p, rows))
assert 200 < len(damaged) < len(rows), len(damaged)
if not CONTROL:
    rot(f, lambda data: [data.rindex(rows[damaged[len(damaged) // 2]])])
read(f.start(), damaged[0], 20)
lost = unreadable(f, damaged)
if until(lambda: unreadable(p, damaged) <= lost, 45, 1):
    finish(True, f"{len(damaged) - len(lost)} of {len(damaged)} keys were mended")
sh(BIN, "give-up", f"127.0.0.1:{p.port}", *[page[0].decode() for page in p.call("DAMAGE")])
finish(
    False,
    f"never mended; the follower lacked {len(lost)} keys, and give-up lost {len(unreadable(p, damaged))}",
)
