"""Forty scans of 2 MB share one leaf with a note. While the follower is away the note is changed, and then
that leaf rots on the primary. The follower returns with the older copy, and the log has the one commit since,
so the primary must rebuild the page by itself and lose nothing.
CONTROL=1 uses scans of 1 MB.
"""
import os
import time

from faults import CONTROL, put, read, sh
from rig import BIN, Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
assert isinstance(p.call("COMMIT", *[w for i in range(2000) for w in ("PUT", f"box/{i:04}", "x" * 100)]), int)
scans = {f"voyage/7/{i:02}": os.urandom(1_000_000 if CONTROL else 2_000_000) for i in range(40)}
for key, scan in scans.items():
    put(p, key, scan)
assert f.reaches(put(p, "voyage/7/39-note", "draft"), 60)
time.sleep(3)  # for the primary to note how far it has got
f.stop()
# After a checkpoint the change is stored as a patch, in which its bytes can be found.
p.stop()
read(p.start(), "box/0000")
note = os.urandom(64)
last = put(p, "voyage/7/39-note", note)
p.stop()
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().rindex(note))
    data.write(bytes(len(note)))
read(p.start(), "box/0000")
assert p.call("READ", "voyage/7/39-note").startswith("CORRUPT")

f.start()
reply = read(p, "voyage/7/39-note", 45)
if isinstance(reply, list):
    whole = reply[2] == [note] and all(p.call("READ", key)[2] == [scan] for key, scan in scans.items())
    finish(whole and f.reaches(last, 60), f"the page was rebuilt at version {reply[0]}")
behind = f.status()["version"]
sh(BIN, "give-up", f"127.0.0.1:{p.port}", *[page[0].decode() for page in p.call("DAMAGE")])
gone = sum(p.call("READ", key)[2] == [None] for key in [*scans, "voyage/7/39-note"])
finish(
    False, f"never rebuilt; the follower stayed at version {behind} of {last}, and give-up lost {gone} keys"
)
