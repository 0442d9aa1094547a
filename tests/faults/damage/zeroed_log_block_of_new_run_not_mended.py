"""A primary does not mend a zeroed block of its log, if the block held all of the records of its last run.

The primary is restarted once, takes 10 commits, which its follower gets, and is killed. The 4 KiB block of
its log that holds them is zeroed, as by a lost write. It is started with the follower running, and should
mend itself.
CONTROL=1 fills the block with noise instead.
"""
import glob
import os

from rig import Client, Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
assert f.reaches(p.call("COMMIT", "PUT", "a", "1"), 20)
p.stop()
c = Client(p.start().port)
for i in range(10):
    last = c("COMMIT", "PUT", f"key-{i}", "v")
assert f.reaches(last, 20)
p.kill()
with open(max(glob.glob(f"{p.dir}/log.*")), "r+b") as log:
    log.write(os.urandom(4096) if os.environ.get("CONTROL") else bytes(4096))
serves = p.start().reaches(last, 20)
print(p.call("VERSION"))
finish(
    bool(serves),
    (
        "the primary has mended itself"
        if serves
        else f"after 20 s the primary is {p.status()['state']}, with a follower that has all {last} versions"
    ),
)
