"""A value rots on a stopped primary while its follower is away, so only the old log can bring it back.
`compact` must refuse, and the primary must then mend the value as it would have. CONTROL=1 leaves it out.
"""
import os
import time

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
# The old log may take only a small part of the data's size.
for number in range(30):
    put(p, f"filler/{number}", os.urandom(1 << 20))
assert f.reaches(put(p, "other", "old"), 60)
p.stop()
read(p.start(), "other")
assert f.reaches(put(p, "other", "new"), 30)
time.sleep(3)
f.stop()
scan = os.urandom(50_000)
put(p, "scan", scan)
p.stop()
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().rindex(scan[20_000:20_100]))
    data.write(bytes(200))
if not CONTROL:
    code, said = p.tool("compact")
    assert code == 3, said
p.start()
f.start()
reply = read(p, "scan", 20)
finish(reply[2] == [scan], f"a read gave {str(reply)[:60]}")
