"""A primary has a damaged page and a pin. A client retries its commit to that page until it works, which is
once the page has been mended from a follower. The pin must then read the page too.

CONTROL=1 sends the commit only half a second after the repair.
"""
import random
import time

from faults import CONTROL, read
from rig import Client, Node, finish, until

KEYS, ROUNDS = 40_000, 24
options = ["--cache-mb", "16", "--scrub-rate", "0"]
primary = Node("primary").init().primary(*options)
follower = Node("follower").follower(primary.addr, *options)
client, chance = Client(primary.port), random.Random(1)
values = {b"ship/%06d" % n: chance.randbytes(200) for n in range(KEYS)}
pairs = list(values.items())
for start in range(0, KEYS, 2000):
    client("MSET", *[word for pair in pairs[start : start + 2000] for word in pair])

lost = []
for turn in range(ROUNDS):
    victim = b"ship/%06d" % (2000 + 1500 * turn)
    assert follower.reaches(primary.call("VERSION")[0], 30)
    primary.stop()
    with open(f"{primary.dir}/data", "r+b") as file:
        content = file.read()
        assert content.count(values[victim][:20]) == 1
        file.seek(content.index(values[victim][:20]))
        file.write(b"X" * 20)
    read(primary.start(), "zone/clock", 30)
    client = Client(primary.port)
    pinned = client("PIN", 600_000)[0]
    if CONTROL:
        assert isinstance(read(primary, victim, 30), list)
        time.sleep(0.5)
    assert until(lambda: isinstance(client("COMMIT", "PUT", victim, "later"), int), 30, 0)
    if not until(lambda: client("AT", pinned, "READ", victim)[2] == [values[victim]], 3):
        lost.append(client("AT", pinned, "READ", victim))
        break
finish(not lost, f"after {turn + 1} rounds, pins that cannot read the mended page: {lost}")
