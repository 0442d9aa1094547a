"""A single primary that has made 1,000,000 commits with IDs is made a pair, with a follower that is in step.
The link to that one has 5 Mbit/s. A busy primary holds 13,600,000 IDs, so this stands for a link of 68
Mbit/s.

"It then keeps its data, and commits pause only for the primary's restart". So a commit must be acknowledged
within 15 s of the primary's start.

With CONTROL=1 the commits had no IDs.
"""
import threading
import time

import rig
from survivor_rig import NarrowWiring, received_mb
from faults import CONTROL, read
from pair_rig import follow, start_as_member

COMMITS = 1_000_000

m1, m2 = members = rig.Node("m1").init().primary(), rig.Node("m2")
since, client = read(m1, "cargo", 20)[0], rig.Client(m1.port, 120)
line = "COMMIT PUT cargo {0}\r\n" if CONTROL else "COMMIT ID {0} SINCE {1} PUT cargo {0}\r\n"
requests = "".join(line.format(n, since) for n in range(COMMITS)).encode()
threading.Thread(target=client.sock.sendall, args=[requests], daemon=True).start()
for _ in range(COMMITS):
    assert isinstance(version := client.reply(), int), version
assert follow(m2, m1).reaches(version, 30)
m2.stop()

wiring = NarrowWiring()
wiring.rates[m2] = 625_000
start_as_member(m2, members, wiring)
m1.stop()
start_as_member(m1, members, wiring)
began = time.time()
made = rig.until(lambda: isinstance(m1.call("COMMIT", "PUT", "cargo", "x", timeout=5), int), 70)
paused = time.time() - began
rig.finish(
    made and paused < 15,
    f"commits paused for {'' if made else 'over '}{paused:.0f} s after the primary's start,"
    " while a standby that had"
    f" all the data received {received_mb(m2):.0f} MB",
)
