"""A ship is pinned, its slice changes with no commit, and it is pinned again. The first pin must still read.

CONTROL=1 leaves out the second pin.
"""
from pathlib import Path

from faults import CONTROL
from rig import TMP, Node, finish, until

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "a/1", "old voyage", "PUT", "b/1", "new voyage")
p.call("SLICE", "SET", "ship", "PREFIX", "a/")
Path(TMP, "join.token").write_bytes(p.call("TOKEN", "ISSUE", "ship", "SLICE", "ship"))
ship = Node("ship").follower(f"127.0.0.1:{p.fleet}")
assert ship.reaches(version, 30)


def answer(*words):
    try:
        return str(ship.call(*words))
    except Exception as error:
        return str(error)


ship.call("PIN")
p.call("SLICE", "SET", "ship", "PREFIX", "b/")
assert until(lambda: "new voyage" in answer("READ", "b/1"), 30)
if not CONTROL:
    ship.call("PIN")
said = answer("AT", version, "READ", "a/1")
ranged = answer("AT", version, "RANGE", "a/", "a0")
second = "new voyage" if CONTROL else answer("AT", version, "READ", "b/1")
finish(
    "old voyage" in said and "old voyage" in ranged and "new voyage" in second,
    f"the first pin reads: {said} and {ranged}; the second: {second}",
)
