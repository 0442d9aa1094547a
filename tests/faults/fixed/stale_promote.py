"""Promoting a stale standby, with only --force, must not erase the only copy of acknowledged commits."""
import time

from rig import TMP, Node, finish

p = Node("p").init().primary()
standby, depot = Node("standby"), Node("depot")
for f in (standby, depot):
    f.follower(f"{p.addr},{standby.addr}")
v = p.call("COMMIT", "PUT", "seed", "0")
assert standby.reaches(v, 10) and depot.reaches(v, 10)
time.sleep(3)
standby.stop()
keys = [f"s/{i}" for i in range(100)]
assert all(isinstance(p.call("COMMIT", "PUT", key, "LOADED"), int) for key in keys)
assert depot.reaches(p.call("VERSION")[0], 10)
p.kill()
code, out = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
print(out)
assert code == 0
depot.reaches(standby.primary().call("COMMIT", "PUT", "x", "y"), 10)
kept = sum(x is not None for x in depot.call("READ", *keys)[2])
finish(kept == 100, f"promote exits 0, and the depot keeps {kept} of 100 acknowledged commits")
