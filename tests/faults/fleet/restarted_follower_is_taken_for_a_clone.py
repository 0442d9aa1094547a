"""A follower below a relay whose way to the primary is 3 s slow is restarted, and reaches the primary
directly.

It is one machine, so it should keep its id, and be listed once. CONTROL=1 leaves the delay out.
"""
import json
import time

from faults import CONTROL, Link, put
from rig import Node, finish, until

primary = Node("primary").init().primary()
link = Link(primary)
relay = Node("relay").follower(link.addr)
ship = Node("ship").follower(f"{relay.addr},{primary.addr}")
assert ship.reaches(put(primary, "cargo", 0), 20) and ship.status()["source"] == relay.addr


def ids():
    return [
        (row["id"], row["state"])
        for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]
        if row["name"] == "ship"
    ]


assert until(ids, 5)
first = ids()[0][0]
link.delay = 0 if CONTROL else 3
time.sleep(5)
ship.kill()
ship.follower(primary.addr)
time.sleep(14)
print(primary.tail(4))
finish(
    [each for each, _ in ids()] == [first],
    f"the follower had the id {first}, and the primary now lists it as {ids()}",
)
