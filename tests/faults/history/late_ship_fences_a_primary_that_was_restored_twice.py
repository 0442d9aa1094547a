"""A primary is restored and started twice without its ship, and takes no commit. The ship returns and fences
it. A plain `restore` must fetch the ship's commits, under a new restore id, and the ship must go on by delta.
CONTROL=1 has the primary acknowledge a delete that changes nothing, which no plain `restore` may abandon.
"""
from faults import CONTROL, copy_out, put, read
from rig import Node, finish, until

primary = Node("primary").init().primary()
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "k", "copied"), 60)
primary.stop()
put_back = copy_out(primary.dir, primary.state)
later = put(primary.start(), "late", "later")
assert ship.reaches(later, 60)
primary.kill(), ship.stop()
put_back()
for _ in range(2):
    primary.kill()
    assert primary.tool("restore", "--patience", "1s")[0] == 0
    empty, restore_id, _ = read(primary.start(), "k", 60)
if CONTROL:
    assert isinstance(primary.call("COMMIT", "DEL", "late"), int)
read(ship.start(), "k", 60)
assert until(lambda: primary.status()["state"] == "fenced", 60)
primary.stop()
code, said = primary.tool("restore", "--patience", "60s", "--peers", ship.addr)
if CONTROL or code != 0:
    finish(CONTROL and code == 6, f"it exits with {code}: {said}")
version, new_id, values = read(primary.start(), "late", 60)
assert version > empty and new_id > restore_id and values == [b"later"]
assert isinstance(primary.call("WAITVERSION", later, 0), list)
assert str(primary.call("WAITVERSION", empty, 0)).startswith("ABANDONED")
made = primary.call("COMMIT", "ID", "new", "SINCE", version, "PUT", "k", "new")
assert isinstance(made, int), made
finish(ship.reaches(made, 60) and ship.status()["snapshots_applied"] == 0, f"the ship has {ship.status()}")
