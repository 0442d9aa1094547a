"""A version is pinned on a follower with one damaged page, and the node mends the page from the fleet.

No commit changes that page. AT READ then works, and so must AT CHANGES, which is how the manual says to page.
One unrelated key is written after the pin, as on any live node. CONTROL=1 writes nothing.
"""
import random

from faults import CONTROL
from rig import Client, Node, finish, until

KEYS, VICTIM = 20_000, b"ship/007000"
options = ["--cache-mb", "16", "--scrub-rate", "0"]
primary = Node("primary").init().primary(*options)
follower = Node("follower").follower(primary.addr, *options)
client, chance = Client(primary.port), random.Random(1)
for start in range(0, KEYS, 2000):
    client(
        "MSET", *[w for n in range(start, start + 2000) for w in (b"ship/%06d" % n, chance.randbytes(200))]
    )
value = client("READ", VICTIM)[2][0]
assert follower.reaches(client("VERSION")[0], 30)

follower.stop()
with open(f"{follower.dir}/data", "r+b") as file:
    file.seek(file.read().index(value[:20]))
    file.write(b"X" * 20)
follower.start()
assert until(lambda: isinstance(follower.call("VERSION"), list), 20)

pinned = follower.call("PIN", 60_000)[0]
if not CONTROL:
    assert follower.reaches(client("COMMIT", "PUT", "zone/clock", "1"), 20)
assert follower.call("READ", VICTIM).startswith("CORRUPT")
assert until(lambda: isinstance(follower.call("READ", VICTIM), list), 20)
if CONTROL:
    follower.call("PIN", 60_000)


def changes():
    return follower.call("AT", pinned, "CHANGES", 0, "ship/006900", "ship/007100")


right = until(lambda: isinstance(changes(), list), 10, 0.5)
print("AT READ:", str(follower.call("AT", pinned, "READ", VICTIM))[:40])
finish(right, f"10 s after the repair, AT CHANGES gives: {str(changes())[:120]}")
