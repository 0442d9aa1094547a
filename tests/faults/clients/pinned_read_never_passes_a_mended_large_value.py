"""A follower has damaged blocks within large values, and mends them from the fleet while a version is pinned.

Once plain reads of every key work, AT must too, as export --resume needs: no commit changes those keys.
About 1 in 30 damaged values shows it, so it takes rounds. CONTROL=1 pins only after the repairs.
"""
# Takes minutes
import os
import random
import threading
import time

from faults import CONTROL, read
from rig import Client, Err, Node, finish, until

KEYS = 60_000
chance = random.Random(1)
options = ["--cache-mb", "16", "--scrub-rate", "0"]
primary = Node("primary").init().primary(*options)
depot = Node("depot").follower(primary.addr, *options)
client = Client(primary.port)


def new_value():
    size = chance.choice([100] * 300 + [150] * 303 + [9000, 9000, 500_000])
    return chance.randbytes(size) + b"abc" * 30


def write_on():
    while True:
        primary.call("SET", "zone/clock", time.time())
        time.sleep(0.02)


def unreadable(*at):
    reader = Client(depot.port)
    replies = (reader(*at, "RANGE", b"s%06d" % n, b"s%06d" % (n + 200)) for n in range(0, KEYS, 200))
    return [reply for reply in replies if isinstance(reply, Err)]


for start in range(0, KEYS, 1000):
    client("MSET", *[w for n in range(start, start + 1000) for w in (b"s%06d" % n, new_value())])
client("MSET", *[w for n in range(3000) for w in (b"t%06d" % n, chance.randbytes(200))])
threading.Thread(target=write_on, daemon=True).start()
for turn in range(1, 9):
    client(
        "MSET", *[w for _ in range(1500) for w in (b"s%06d" % chance.randrange(KEYS), chance.randbytes(120))]
    )
    assert depot.reaches(client("VERSION")[0], 30)
    depot.stop()
    read(depot.start(), "zone/clock", 30)
    time.sleep(0.5)
    with open(f"{depot.dir}/data", "r+b") as file:
        size, hits = os.fstat(file.fileno()).st_size, 0
        while hits < 30:
            at = chance.randrange(1 << 20, size) & ~4095
            if os.pread(file.fileno(), 4096, at).count(0) < 2000:
                os.pwrite(file.fileno(), chance.randbytes(4096), at)
                hits += 1
        os.fsync(file.fileno())
    if CONTROL:
        assert until(lambda: not unreadable(), 40, 0.3)
    pinned = depot.call("PIN", 60_000)[0]
    assert until(lambda: not unreadable("AT", pinned) or not unreadable(), 40, 0.3)
    if not until(lambda: not unreadable("AT", pinned), 10, 0.5):
        finish(False, f"round {turn}: 10 s after plain reads work, AT gives {unreadable('AT', pinned)[:1]}")
finish(True, "every mended value was readable at the pinned version")
