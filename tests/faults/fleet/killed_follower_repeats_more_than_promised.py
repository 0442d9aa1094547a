"""A follower with the default cache, on one core that it shares with four busy programs, is killed three
times during a snapshot of 400 MB over a fast link.

Each kill should cost at most 18 MiB of bytes received again. CONTROL=1 gives it --cache-mb 128.
"""
import os
import random
import re
import subprocess
import time

from rig import Client, Node, finish, until

primary = Node("primary").init().primary("--cache-mb", 256)
client = Client(primary.port, 100)
for batch in range(100):
    version = client(
        "COMMIT", *[x for i in range(4000) for x in ("PUT", f"k{batch:03}{i:05}", os.urandom(1000))]
    )
time.sleep(1)
os.sched_setaffinity(0, {random.choice(list(os.sched_getaffinity(0)))})  # for the follower
for busy in map(Node, "abcd"):
    busy.proc = subprocess.Popen(["sh", "-c", "while :; do :; done"])
ship = Node("ship").follower(primary.addr, "--cache-mb", 128 if os.environ.get("CONTROL") else 1536)


received = 0
for kill in range(3):
    assert until(lambda: ship.status()["fleet_bytes_received"] > 110e6, 60, 0.02)
    received += ship.status()["fleet_bytes_received"]
    ship.kill()
    ship.start()
assert ship.reaches(version, 60)
received += ship.status()["fleet_bytes_received"]
size = int(until(lambda: re.findall(r"by a snapshot of (\d+) bytes", open(ship.log).read()), 5)[0])
each = (received - 1.002 * size) / 3 / 2**20  # TLS adds under 0.2%
finish(
    each <= 18,
    (
        f"it received {received / 1e6:.0f} MB for a snapshot of {size / 1e6:.0f} MB: {each:.0f} MiB again for"
        " each kill"
    ),
)
