"""A client reads a booking, and a DELRANGE then removes it. An unrelated range is cleared ten times, while
other commits count in it. The pair's members are 100 ms apart. Nothing fails or restarts.

The client's IFUNWRITTEN at the version of its read must fail: the primary "keeps some thousands" of deletes,
and there have been eleven.

With CONTROL=1 the same requests go to a single primary.
"""
import time

import rig
from faults import CONTROL, put, read
from group_rig import Pair

primary = rig.Node("single").init().primary() if CONTROL else Pair(round_trip=0.1).primary()
read(primary, "voyage/7/slot", 20)
seen = put(primary, "voyage/7/slot", "booked")
assert isinstance(primary.call("COMMIT", "DELRANGE", "voyage/7/", "voyage/70"), int)

client = rig.Client(primary.port)
for _ in range(10):
    client.send("COMMIT", "DELRANGE", "tally/", "tally0")
    for _ in range(50):
        time.sleep(0.002)
        client.send("COMMIT", "ADD", "tally/scans", 1)
    assert all(isinstance(client.reply(), int) for _ in range(51))

answer = primary.call("COMMIT", "IFUNWRITTEN", "voyage/7/slot", seen, "PUT", "voyage/7/slot", "amended")
rig.finish(
    str(answer).startswith("CONFLICT"),
    f"after ten more deletes, IFUNWRITTEN of a key that was deleted since gets {str(answer)[:50]}",
)
