"""A stopped primary's last record of commit IDs is damaged. A resend must get its first answer or UNKNOWN,
and a new commit with the version just read as its SINCE must run. CONTROL=1 leaves out the damage.
"""
import glob

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary()
commits = [["COMMIT", "ID", f"load-{i}", "SINCE", 1, "PUT", "k", "loaded"] for i in range(200)]
first = [p.call(*commit) for commit in commits]
put(p, "k", "delivered")
p.stop()
if not CONTROL:
    with open(max(glob.glob(f"{p.dir}/ids.*")), "r+b") as ids:
        ids.seek(100)
        ids.write(b"\xa5" * 2000)
version = read(p.start(), "k")[0]
fresh = p.call("COMMIT", "ID", "new", "SINCE", version, "PUT", "other", "v")
second = [p.call(*commit) for commit in commits]
again = sum(a != b and not str(b).startswith("UNKNOWN") for a, b in zip(first, second))
finish(isinstance(fresh, int) and again == 0, f"{again} of 200 ran again; the new commit got {fresh}")
