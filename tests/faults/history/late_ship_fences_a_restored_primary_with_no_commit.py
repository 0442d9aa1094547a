"""A primary is put back and restored while the only ship with its later commits is at sea. It starts, and
takes no commit. The ship returns. Nothing conflicts, so at the latest a second plain `restore` must fetch its
commits. CONTROL=1 leaves out the start.
"""
# Known issue: late-ship
from faults import CONTROL, copy_out, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "k", "copied"), 60)
primary.stop()
put_back = copy_out(primary.dir, primary.state)
assert ship.reaches(put(primary.start(), "k", "later"), 60)
primary.kill(), ship.stop()
put_back()
assert primary.tool("restore", "--patience", "1s")[0] == 0
if not CONTROL:
    read(primary.start(), "k", 60)
    primary.stop()
read(ship.start(), "k", 60)
code, said = primary.tool("restore", "--patience", "60s", "--peers", ship.addr)
finish(code == 0 and read(primary.start(), "k", 60)[2] == [b"later"], f"it exits with {code}: {said}")
