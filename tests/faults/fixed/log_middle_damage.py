"""One bad byte in the middle of a killed primary's log, in a commit that a running follower holds. The
primary must come back with everything.
"""
import glob

from rig import Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
acked = [p.call("COMMIT", "PUT", f"s/{i}", f"LOADED-{i:03}") for i in range(200)]
assert f.reaches(acked[-1], 10)
p.kill()
with open(sorted(glob.glob(f"{p.dir}/log.*"))[-1], "r+b") as log:
    log.seek(log.read().index(b"LOADED-010"))
    log.write(b"l")
p.start()
if p.reaches(acked[-1], 5):
    finish(True, "the primary came back")
print(p.tail(1))
code = p.kill()
print(p.tool("restore")[1])
p.start()
f.reaches(p.call("COMMIT", "PUT", "x", "y"), 10)
kept = sum(x is not None for x in f.call("READ", *[f"s/{i}" for i in range(200)])[2])
finish(
    False,
    (
        f"the primary exits with {code}; after the restore that it offers, the follower keeps {kept} of its"
        " 200 commits"
    ),
)
