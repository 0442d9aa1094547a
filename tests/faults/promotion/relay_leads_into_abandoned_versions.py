"""The primary is restored while a relay is cut off from it. A follower on the common part then starts, and
reaches only the relay. Neither can know that its versions are abandoned. Once the relay hears, the follower
must leave them, report a restore and save what it gives up. CONTROL=1 lets the relay hear at once.
"""
import time

from faults import CONTROL, Link, put, read, sh
from rig import BIN, TMP, Node, finish, until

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
assert f.start().reaches(bad, 20)
shown = read(f, "k")
assert shown[2] == [b"good" if CONTROL else b"abandoned"], shown
assert p.call("WAITVERSION", bad, 0).startswith("ABANDONED")
assert CONTROL or (f.status()["unvouched"] and f.status()["state"] != "in_step")
link.cut = back.cut = False
assert until(lambda: read(f, "k")[2] == [b"good"], 60)
after = read(f, "k")
assert f.call("WAITVERSION", bad, 0).startswith("ABANDONED")
finish(CONTROL or (after[1] != shown[1] and f.status()["abandoned_file"]), f"it read {shown}, then {after}")
