"""A ship's slice has 200 ranges, one for each port, that reach up to a date. It gains `tariff/`, and then the
date is moved on three times. A client on board keeps one `since`, from before all that.

CHANGES for `tariff/` must answer OUTSIDE, so that the client starts that range from 0, or else bring its
keys. CONTROL=1 moves the date only twice.
"""
import os

from rig import TMP, Err, Node, finish, until

p = Node("p").init().primary()
p.call("COMMIT", *[w for i in range(1000) for w in ("PUT", f"tariff/{i:03}", "rate" * 25)])


def set_slice(day, *prefixes):
    ports = [w for n in range(200) for w in ("RANGE", f"port/{n:03}/", f"port/{n:03}/day{day}")]
    assert p.call("SLICE", "SET", "aurora", *ports, *[w for x in prefixes for w in ("PREFIX", x)]) == b"OK"
    return p.call("COMMIT", "PUT", "own/day", day)


version = set_slice(1, "own/")
open(f"{TMP}/join.token", "wb").write(p.call("TOKEN", "ISSUE", "aurora", "SLICE", "aurora"))
ship = Node("ship")
ship.relays = False
assert ship.follower(p.addr).reaches(version, 30)
since = ship.call("CHANGES", 0, "own/", "own0")[0]
for day in range(1, 4 if os.environ.get("CONTROL") else 5):
    assert ship.reaches(set_slice(day, "own/", "tariff/"), 30)
    assert until(lambda: isinstance(ship.call("READ", "tariff/000", f"port/000/day{day - 1}"), list), 30)

reply = ship.call("CHANGES", since, "tariff/", "tariff0", "LIMIT", 5000)
if isinstance(reply, Err):
    finish(reply.startswith("OUTSIDE"), reply)
puts = sum(operation[0] == b"PUT" for operation in reply[2])
finish(puts == 1000, f"CHANGES gives no error, and {puts} of the gained range's 1000 keys")
