"""A primary is put back and restored while the only ship with its later commits is at sea. It starts and
feeds a depot, but takes no commit. The ship returns. Nothing conflicts, so a second plain `restore` must
bring its commits to both. CONTROL=1 keeps the depot off until then.
"""
# Known issue: late-ship
from faults import CONTROL, copy_out, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
depot, ship = Node("depot").follower(primary.addr), Node("ship").follower(primary.addr)
assert depot.reaches(put(primary, "k", "copied"), 60)
depot.stop(), primary.stop()
put_back = copy_out(primary.dir, primary.state)
assert ship.reaches(put(primary.start(), "k", "later"), 60)
primary.kill(), ship.stop()
put_back()
assert primary.tool("restore", "--patience", "1s")[0] == 0
empty = read(primary.start(), "k", 60)[0]
assert CONTROL or depot.start().reaches(empty, 60)
primary.stop()
read(ship.start(), "k", 60)
code, said = primary.tool("restore", "--patience", "10s", "--peers", ship.addr)
if code != 0:
    assert code == 6 and read(ship, "k")[2] == [b"later"], said
    finish(False, f"it exits with {code}: {said}")
version = read(primary.start(), "k", 60)[0]
if CONTROL:
    depot.start()
finish(
    depot.reaches(version, 60) and read(depot, "k")[2] == [b"later"], f"the depot reads {read(depot, 'k')}"
)
