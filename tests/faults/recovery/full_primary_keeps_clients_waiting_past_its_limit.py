"""200 clients write until a primary's own data fills its disk. A full primary answers NOSPACE after half a
second, or after up to 5 s while it frees room. So no commit may wait twice that for its NOSPACE.
CONTROL=1 has one client.
"""
# Needs idle cores
from faults import CONTROL, Disk, own_mounts

own_mounts()
import random
import threading
import time

from rig import TMP, Client, Node, finish

p = Node("p", Disk("disk", 40).root)
p.state = f"{TMP}/p.state"
p.init().primary()
taken, refused = [], []


def write(seed):
    client, draw = Client(p.port, 200), random.Random(seed)
    while True:
        first = draw.randrange(55_000)
        words = [w for n in range(first, first + 30) for w in ("PUT", f"k{n:09}", draw.randbytes(1500))]
        began = time.time()
        reply = client("COMMIT", *words)
        if not isinstance(reply, int):
            assert reply.startswith("NOSPACE"), reply
            return refused.append(time.time() - began)
        taken.append(time.time() - began)


threads = [threading.Thread(target=write, args=(seed,)) for seed in range(1 if CONTROL else 200)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
assert len(refused) == len(threads)
finish(
    max(refused) < 10,
    f"NOSPACE came after up to {max(refused):.1f} s; of {len(taken)} commits that were taken, the slowest"
    f" waited {max(taken):.1f} s",
)
