"""A value rots on a stopped primary, in a leaf with 30 MB of other values. Its follower was away, so each try
to send it that version fails, several times a second. Each read of the primary's disk takes 10 ms.
The primary must mend the value from its log within 60 s. CONTROL=1 leaves the disk fast. Needs strace.
"""
import os
import time

from faults import CONTROL, put, read
from rig import BIN, Node, finish
from rot import spoil

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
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
assert spoil(p, scan[20_000:20_100])
if not CONTROL:
    p.program = (
        "strace -f --seccomp-bpf -o /dev/null -e trace=pread64 -e inject=pread64:delay_exit=10000".split()
    )
    p.program.append(BIN)
p.start()
f.start()
began, reply = time.time(), read(p, "scan", 60)
finish(reply[2] == [scan], f"after {time.time() - began:.0f} s a read gave {str(reply)[:60]}")
