"""In an earlier rolling upgrade, a member of 0.2.0 took a copy from a primary of 0.3.0. The group is upgraded
again, and that member leads. A commit that reuses an earlier ID for other operations must get IDREUSED, and
not a version. CONTROL=1 upgrades that member before it takes its copy.
"""
import os
import shutil

import rig
from faults import CONTROL
from group_rig import Group, command
from rig import finish

CURRENT, NEW, OLD = rig.BIN, os.environ["TIDEMARK_0_3"], os.environ["TIDEMARK_PREVIOUS"]


def restart(node, build):
    node.stop()
    rig.BIN = build
    node.start()


def lead(node):
    assert group.whole()
    assert command("switchover", f"127.0.0.1:{node.port}", "--to", node.name)[0] == 0
    assert group.whole()


def book(node, number, cargo):
    return node.call("COMMIT", "ID", f"booking-{number}", "SINCE", 1, "PUT", f"{cargo}/{number}", "aboard")


rig.BIN = OLD
group = Group()
m1, m2, m3 = group.members
assert all(isinstance(book(m1, number, "tea"), int) for number in range(20))
restart(m2, NEW)
lead(m2)
restart(m1, NEW)
assert group.whole()
m3.stop()
if os.environ.get("HOW") == "wipe":
    shutil.rmtree(m3.dir)
else:
    for number in range(100):  # more than the primary keeps of its entries
        assert isinstance(m2.call("COMMIT", "PUT", "manifest", os.urandom(1 << 20)), int)
    rig.time.sleep(2)
restart(m3, NEW if CONTROL else OLD)
assert group.whole()
restart(m3, NEW)
assert group.whole()
for member in group.members:
    restart(member, CURRENT)
lead(m3)
replies = [book(m3, number, "rum") for number in range(20)]
confirmed = [number for number, reply in enumerate(replies) if isinstance(reply, int)]
missing = [number for number in confirmed if m3.call("READ", f"rum/{number}")[2] == [None]]
print("the first reply:", replies[0])
finish(not missing, f"{len(missing)} of 20 commits were acknowledged and never made")
