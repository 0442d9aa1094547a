"""A ship follows a slice. The operator runs `slice remove`, which revokes the ship's token for good. Later
the primary is lost, and a depot that has heard of all this is promoted.

`token list` must not call that token valid, nor one for the whole database, and the ship's row must say
`revoked`. CONTROL=1 restarts the primary instead.
"""
import json
import time

from faults import CONTROL
from rig import TMP, Node, finish, until

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
assert primary.call("SLICE", "SET", "aurora", "PREFIX", "voyage/7/") == b"OK"
open(f"{TMP}/aurora.token", "wb").write(primary.call("TOKEN", "ISSUE", "aurora", "SLICE", "aurora"))
ship = Node("ship")
ship.args = ["follower", "--primary", f"{primary.addr},{depot.addr}", "--token-file", f"{TMP}/aurora.token"]
assert ship.start().reaches(primary.call("COMMIT", "PUT", "voyage/7/a", "1"), 30)
time.sleep(5)
assert primary.call("SLICE", "REMOVE", "aurora") == b"OK"
assert until(lambda: depot.status()["slices"] == 0, 10)
time.sleep(2)
primary.stop()
if CONTROL:
    primary.start()
else:
    depot.stop()
    code, said = depot.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
    assert code == 0, said
    primary = depot.primary()
    until(lambda: primary.call("TOKEN", "CONFIRM") == b"OK", 10)
time.sleep(5)
assert not ship.reaches(primary.call("COMMIT", "PUT", "voyage/7/a", "2"), 3), "the ship is fed"
tokens = [token for token in json.loads(primary.call("TOKEN", "LIST")) if token["name"] == "aurora"]
rows = [
    row.get("revoked")
    for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]
    if row["name"] == "ship"
]
finish(
    all(rows) and all(token["state"] != "valid" for token in tokens),
    f"token list has {tokens}, and the ship's row has revoked: {rows}",
)
