"""In a rolling upgrade, a member of 0.2.0 is down when an upgraded one takes over and refuses a commit. It
returns and leads. The resend must get the same CONFLICT. CONTROL=1 leaves that member running.
"""
import os

import rig
from faults import CONTROL
from group_rig import Group, command
from rig import finish

NEW, rig.BIN = rig.BIN, os.environ["TIDEMARK_PREVIOUS"]
group = Group()
m1, m2, m3 = group.members
OLD, rig.BIN = rig.BIN, NEW
if not CONTROL:
    m3.stop()
for member in (m1, m2):
    member.stop()
for member in (m1, m2):
    member.start()
primary = group.primary(30)
if primary is m3:
    assert group.whole() and command("switchover", f"127.0.0.1:{m3.port}", "--to", "m1")[0] == 0
    primary = m1
assert not CONTROL or group.whole()
request = ("COMMIT", "ID", "booking", "SINCE", 1, "IF", "berth", "free", "PUT", "berth", "tea")
first = primary.call(*request)
assert first.startswith("CONFLICT"), first
rig.BIN = OLD
if not CONTROL:
    m3.start()
assert group.whole() and command("switchover", f"127.0.0.1:{m3.port}", "--to", "m3")[0] == 0
again = m3.call(*request)
finish(str(again).startswith("CONFLICT"), f"the resend got {again}")
