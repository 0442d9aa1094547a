"""A primary is put back and restored while the only ship with its later commits is at sea. That ship returns
and fences it. Restoring the ship's backup must then bring those commits to the primary and to a depot that
has followed the first restore. CONTROL=1 keeps the ship in reach, so that the first restore fetches them.
"""
from faults import CONTROL, copy_out, put, read, sh
from rig import BIN, TMP, Node, finish, until

primary = Node("primary").init().primary()
depot, ship = Node("depot").follower(primary.addr), Node("ship").follower(primary.addr)
assert depot.reaches(put(primary, "k", "copied"), 20)
depot.stop(), primary.stop()
put_back = copy_out(primary.dir, primary.state)
assert ship.reaches(put(primary.start(), "k", "later"), 20)
primary.kill()
if not CONTROL:
    ship.stop()
put_back()
code, said = primary.tool("restore", "--patience", "1s", "--peers", ship.addr)
assert code == 0, said
primary.start(), depot.start()
sh(BIN, "token", "confirm", f"127.0.0.1:{primary.port}")
assert depot.reaches(read(primary, "k")[0], 20)
if not CONTROL:
    ship.start()
    assert until(lambda: primary.status()["state"] == "fenced", 20) and read(ship, "k")[2] == [b"later"]
    primary.stop()
    code, said = primary.tool("restore", "--patience", "1s")
    assert code == 6, said
    sh(BIN, "backup", f"127.0.0.1:{ship.port}", f"{TMP}/backup")
    code, said = primary.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
    assert code == 0, said
    primary.start()
version = put(primary, "other", "v")
values = [node.reaches(version, 20) and read(node, "k")[2] for node in (primary, depot, ship)]
finish(values == [[b"later"]] * 3, f"the primary, the depot and the ship read {values}")
