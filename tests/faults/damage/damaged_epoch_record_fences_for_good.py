"""A primary whose log is damaged in the first record of a run is never mended by a follower that calls late.

The primary is restarted once, takes 100 commits, which its follower gets, and is killed. Eight bytes are
spoiled in the record with which that run began. The follower is down while the primary starts, and comes back
4 s later with every commit. The primary should then go on by itself. It is also given a restart with the
follower running.
CONTROL=1 spoils eight bytes of the next record instead.
"""
import glob
import os
import struct
import time

from rig import Client, Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
assert f.reaches(p.call("COMMIT", "PUT", "a", "1"), 20)
p.stop()
c = Client(p.start().port)
for i in range(100):
    last = c("COMMIT", "PUT", f"key-{i:03}", "v" * 20)
assert f.reaches(last, 20)
f.stop()
p.kill()

with open(sorted(glob.glob(f"{p.dir}/log.*"))[-1], "r+b") as log:
    content, starts = log.read(), [0]
    while starts[-1] < content.index(b"key-000"):
        starts.append(
            starts[-1] + (24 + struct.unpack_from("<I", content, starts[-1] + 12)[0] + 8 + 7) // 8 * 8
        )
    log.seek(starts[-2 if os.environ.get("CONTROL") else -3] + 32)
    log.write(b"\xa5" * 8)

p.start()
time.sleep(4)
f.start()
mended = p.reaches(last, 30)
print("primary:", p.call("VERSION"), "\nfollower:", f.call("VERSION"))
if not mended:
    p.stop()
    again = p.start().reaches(last, 15)
    print("after a restart:", p.call("VERSION"))
finish(
    bool(mended),
    (
        "the primary serves again"
        if mended
        else (
            f"30 s after a follower with all {last} versions called, the primary is still fenced; "
            f"after a restart it {'serves' if again else 'is fenced too'}"
        )
    ),
)
