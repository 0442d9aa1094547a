"""A ship is retired and its slice removed. A new ship gets a slice and a token of the same name, and is fed
by a relay that still runs 0.5.0. A depot is promoted. The new ship is fed, so its row must not say `revoked`,
nor `token list` that its slice was removed. CONTROL=1 upgrades the relay first. The ships' ids decide which
of them is looked at first, so there are six such pairs.
"""
import json
import time

from faults import CONTROL, put
from previous import PREVIOUS
from rig import TMP, Node, finish, until

primary, relay = Node("primary").init().primary(), Node("relay")
depot = Node("depot").follower(primary.addr)
addresses = f"{primary.addr},{depot.addr}"
relay.program = [] if CONTROL else [PREVIOUS]
relay.follower(addresses)


def launch(name, slice_name, source):
    assert primary.call("SLICE", "SET", slice_name, "PREFIX", "k") == b"OK"
    open(f"{TMP}/{name}.token", "wb").write(primary.call("TOKEN", "ISSUE", slice_name, "SLICE", slice_name))
    ship = Node(name)
    ship.args = ["follower", "--primary", addresses, "--token-file", f"{TMP}/{name}.token"]
    ship.args += ["--cache-mb", 16, *source]
    assert ship.start().reaches(put(primary, "k", name), 60)
    assert until(lambda: name.encode() in open(f"{depot.dir}/fleet", "rb").read(), 60)
    return ship


ships = []
for n in range(6):
    launch(f"retired{n}", f"s{n}", ["--source", primary.addr]).stop()
    assert primary.call("SLICE", "REMOVE", f"s{n}") == b"OK"
    ships.append(launch(f"new{n}", f"s{n}", ["--source", relay.addr]))
time.sleep(2)
primary.stop(), depot.stop()
code, said = depot.tool("promote", "--force", "--patience", "3s", "--key-file", f"{TMP}/primary.key")
assert code == 0, said
depot.primary()
assert until(lambda: depot.call("TOKEN", "CONFIRM") == b"OK", 60)
last = until(lambda: isinstance(reply := depot.call("COMMIT", "PUT", "k", "later"), int) and reply, 60)
assert all(ship.reaches(last, 60) for ship in ships)
time.sleep(5)
fleet = json.loads(depot.call("STATUS", "FLEET"))["fleet"]
revoked = sorted(row["name"] for row in fleet if row["revoked"] and row["name"].startswith("new"))
removed = [row["name"] for row in json.loads(depot.call("TOKEN", "LIST")) if row["state"] == "slice_removed"]
finish(
    not revoked and not removed,
    f"all six are fed; rows say revoked of {revoked}, and slice_removed {removed}",
)
