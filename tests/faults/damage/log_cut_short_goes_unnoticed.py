"""A primary goes on acknowledging commits into a log file that has been cut short, and cannot replay them.

One client commits values of 20 kB, one after another. Between two of them the current log file is emptied, as
`: > log.*` or logrotate's copytruncate does. The primary should stop writing. The client tries 100 more
commits over 2 s. The primary is then killed and started again, and every commit acknowledged after the cut
should be there.
CONTROL=1 commits values of 200 bytes, with which the cut is noticed.
"""
import glob
import os
import time

from rig import Client, Err, Node, finish

size = 200 if os.environ.get("CONTROL") else 20_000
p = Node("p").init().primary()
c = Client(p.port)
for i in range(20):
    assert isinstance(c("COMMIT", "PUT", f"before/{i}", os.urandom(size)), int)
os.truncate(max(glob.glob(f"{p.dir}/log.*")), 0)
acknowledged = []
for i in range(100):
    if isinstance(c("COMMIT", "PUT", f"after/{i}", os.urandom(size)), int):
        acknowledged.append(f"after/{i}")
    time.sleep(0.02)
state = p.status()["state"]
if not acknowledged:
    finish(True, f"no commit was acknowledged after the cut; state {state}")
p.kill()
p.start()
time.sleep(3)
reply = p.call("READ", *acknowledged)
print(str(reply)[:400])
kept = 0 if isinstance(reply, Err) else sum(value is not None for value in reply[2])
finish(
    kept == len(acknowledged),
    (
        f"{len(acknowledged)} commits were acknowledged after the cut, in state {state}; "
        f"after a crash {kept} of them can be read, in state {p.status()['state']}"
    ),
)
