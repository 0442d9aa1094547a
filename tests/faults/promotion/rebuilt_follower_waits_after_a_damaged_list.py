"""With --sync-followers 1 both nodes are killed. The primary's file `fleet` is damaged, and the follower is
rebuilt with its name and address. Commits should go on with no operator. CONTROL=1 leaves the file whole.
"""
import shutil
import time

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary("--sync-followers", 1)
f = Node("f").follower(p.addr)
read(p, "k")
put(p, "k", "before")
time.sleep(3)
p.kill()
f.kill()
if not CONTROL:
    with open(f"{p.dir}/fleet", "r+b") as fleet:
        fleet.write(b"\xa5" * 60)
shutil.rmtree(f.dir)
shutil.rmtree(f.state)
p.start()
f.start()
read(p, "k")
reply = p.call("COMMIT", "PUT", "k", "after", timeout=25)
finish(isinstance(reply, int), f"the commit got {reply}; {p.status()['state_reason']}")
