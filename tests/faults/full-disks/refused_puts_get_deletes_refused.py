"""A primary's own data has filled its disk, and a client keeps trying its puts. Another deletes single keys,
each of which must be taken. CONTROL=1 stops the puts a second before the deletes.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import random
import threading
import time

from rig import TMP, Client, Node, finish

p = Node("p", Disk("disk", 40).root)
p.state = f"{TMP}/p.state"
p.init().primary()
draw, keys, full, done = random.Random(1), set(), threading.Event(), threading.Event()


def write():
    client = Client(p.port)
    while not done.is_set() and not (CONTROL and full.is_set()):
        first = draw.randrange(55_000)
        batch = [f"k{n:09}" for n in range(first, first + 130)]
        if isinstance(
            client("COMMIT", *[w for key in batch for w in ("PUT", key, draw.randbytes(1500))]), int
        ):
            keys.update(batch)
        else:
            full.set()
            time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
assert full.wait(200)  # each of the last puts may wait 5 s for the cleaner
time.sleep(1)
client, replies, end = Client(p.port), [], time.time() + 30
for key in random.Random(2).sample(sorted(keys.copy()), 1500):
    if time.time() < end:
        replies.append(client("COMMIT", "DEL", key))
        time.sleep(0.01)
done.set()
refusals = [reply for reply in replies if not isinstance(reply, int)]
finish(not refusals, f"{len(refusals)} of {len(replies)} deletes were refused {refusals[:1]}")
