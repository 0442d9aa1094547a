"""A group with etcd is ended with `group dissolve`. Later the primary is made a group of three again, under
the same name and with --members, and that group starts using etcd, one member at a time. Each step succeeds,
and all count. Then the primary is killed.

etcd is up, so a standby must take over, or else obey `takeover`. A clear refusal of the move is right too, if
it says to delete the key or to choose another name.

With CONTROL=1 the key is deleted after the `dissolve`.
"""
import re

import rig
from faults import CONTROL
from group_rig import Group, dissolve, takeover
from pair_rig import Ledger, Site, wipe

first, ledger = Group(size=2), Ledger()
m1, partner = first.members
ledger.commit(m1)
said = dissolve(m1, partner)
wipe(partner)
if CONTROL or "/tidemark/" in said:
    assert first.etcd.ctl("del", "/tidemark/north")[0] == 0
ledger.goes_on(m1.primary())
m1.stop()

site = Site(nodes=[m1, rig.Node("m2"), rig.Node("m3")], ledger=ledger)
for member in reversed(site.members):
    member.stop()
    first.enlist(member)
    whole = site.whole(20)
    if re.search("/tidemark/north|another name|new --group", f"{member.status()} {member.tail(20)}"):
        rig.finish(True, f"{member.name} says what to do")
    assert whole

print("etcd_trouble:", (primary := site.primary()).status()["group"]["etcd_trouble"])
primary.kill()
rest = [member for member in site.members if member is not primary]
if successor := site.primary(20, among=rest):
    site.is_held_by(successor)
    rig.finish(True, f"{successor.name} takes over")
code, said = takeover(rest[0])
primary.start()
rig.finish(
    code == 0,
    f"no standby takes over, {'nor with' if not site.primary(15) else 'until'} the primary back;"
    f" takeover exits {code}:"
    f" {said}",
)
