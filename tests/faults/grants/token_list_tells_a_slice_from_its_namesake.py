"""A ship's slice is removed, and its name is given to a new one. Another ship's slice stays. Both ships are
at sea when a depot is promoted. `token list` must call only the second ship's token valid, and name both
slices. CONTROL=1 restarts the primary instead.
"""
import json
import time

from faults import CONTROL
from rig import TMP, Node, finish, until

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
for name in ("aurora", "borealis"):
    assert primary.call("SLICE", "SET", name, "PREFIX", name) == b"OK"
    open(f"{TMP}/{name}.token", "wb").write(primary.call("TOKEN", "ISSUE", name, "SLICE", name))
    ship = Node(name)
    ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/{name}.token"]
    assert ship.start().reaches(primary.call("COMMIT", "PUT", name, "1"), 60)
    assert until(lambda: name.encode() in open(f"{depot.dir}/fleet", "rb").read(), 60)
    ship.stop()
assert primary.call("SLICE", "REMOVE", "aurora") == b"OK"
assert until(lambda: depot.status()["slices"] == 1, 60)
assert primary.call("SLICE", "SET", "aurora", "PREFIX", "other") == b"OK"
assert until(lambda: depot.status()["slices"] == 2, 60)
time.sleep(1)
primary.stop()
if CONTROL:
    primary.start()
else:
    depot.stop()
    code, said = depot.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
    assert code == 0, said
    primary = depot.primary()
assert until(lambda: primary.call("TOKEN", "CONFIRM") == b"OK", 60)
tokens = [(row["name"], row["slice"], row["state"]) for row in json.loads(primary.call("TOKEN", "LIST"))]
fleet = json.loads(primary.call("STATUS", "FLEET"))["fleet"]
ships = sorted((row["slice"], row["revoked"]) for row in fleet if row["slice"])
finish(
    tokens
    == [("aurora", "aurora", "slice_removed"), ("borealis", "borealis", "valid"), ("join", None, "valid")]
    and ships == [("aurora", True), ("borealis", False)],
    f"token list has {tokens}, and the ships' rows {ships}",
)
