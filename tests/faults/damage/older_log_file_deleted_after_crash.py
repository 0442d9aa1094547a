"""A deleted older log file is not put back, and later stops all writes, if it is from before the last start.

The primary takes 150 MB of overwrites, so that a checkpoint has passed most of its log files, and is killed
and started again. Its oldest log file is then deleted, and it takes 300 MB more. It should put the file back,
or at least go on. CONTROL=1 leaves the kill out.
"""
# Takes minutes
import glob
import os
import time

from rig import Client, Err, Node, finish, until


def load(mb):
    c = Client(p.port)
    for i in range(mb * 4):
        if isinstance(reply := c("COMMIT", "PUT", f"k{i % 8}", os.urandom(1 << 18)), Err):
            return f"after {i // 4} MB: {reply}"


p = Node("p").init().primary()
assert not load(150)
time.sleep(0.3)
if not os.environ.get("CONTROL"):
    p.kill()
    p.start()
oldest = min(glob.glob(f"{p.dir}/log.*"))
os.unlink(oldest)
back = until(lambda: os.path.exists(oldest), 3)
failure = load(300)
finish(
    not failure,
    f"the file was {'' if back else 'not '}put back; state {p.status()['state']}; "
    + (failure or "every commit was taken"),
)
