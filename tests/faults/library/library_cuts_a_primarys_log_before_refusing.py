"""The library cuts a primary's damaged log before it refuses the directory, and the primary then no longer
mends itself.

A primary is restarted once, takes 10 commits, which its follower gets, and is killed. The block of its log
that holds them turns to noise. A program opens the directory with the library, and is refused. The primary is
then started with its follower running, and should mend itself. CONTROL=1 does not run that program.
"""
import glob
import os

from library_app import App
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
path = max(glob.glob(f"{p.dir}/log.*"))
with open(path, "r+b") as log:
    log.write(os.urandom(4096))
before = os.path.getsize(path)
if not os.environ.get("CONTROL"):
    app = App(p.dir)
    print(app.opened)
    app.close()
after = os.path.getsize(path)
serves = p.start().reaches(last, 20)
print(p.call("VERSION"))
finish(
    bool(serves),
    f"the log went from {before} to {after} bytes; the primary "
    + (
        "has mended itself"
        if serves
        else f"is {p.status()['state']} after 20 s, with a follower that has all {last} versions"
    ),
)
