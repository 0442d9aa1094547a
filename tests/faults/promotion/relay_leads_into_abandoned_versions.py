"""The primary is restored while a relay is cut off from it. A follower on the common part then starts, and
reaches only the relay. It must not move into the abandoned versions. CONTROL=1 lets the relay hear of the
restore.
"""
import time

from faults import CONTROL, Link, put, read, sh
from rig import BIN, TMP, Node, finish

p = Node("p").init().primary()
link, relay = Link(p), Node("relay")
back = Link(relay)
relay.follower(link.addr, "--advertise", back.addr)
f = Node("f").follower(relay.addr)
assert f.reaches(put(p, "k", "good"), 20)
sh(BIN, "backup", f"127.0.0.1:{p.port}", f"{TMP}/backup")
f.stop()
bad = put(p, "k", "abandoned")
assert relay.reaches(bad, 20)
link.cut = back.cut = not CONTROL
p.stop()
assert p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
read(p.start(), "k"), time.sleep(3)
f.start(), time.sleep(4)
shown = read(f, "k")
finish(
    shown[2] == [b"good"],
    (
        f"after the restore the follower reads {shown}; the primary says"
        f" {p.call('WAITVERSION', bad, 0)[:9]} of {bad}"
    ),
)
