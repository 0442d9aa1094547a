"""An outdated group is upgraded by kills, the member that is behind first. The two that remain
commit without it. Then the primary is upgraded, and last the other standby. No commit, ID or conflict may be
lost, and a member that is ignored must say why. CONTROL=1 stops them all first.
"""
import rig
from faults import CONTROL
from group_rig import Group, command
from previous import outdated
from rig import finish, until

NEW = rig.BIN
CONFLICTING = ("COMMIT", "ID", "berth", "SINCE", 1, "IF", "tea/20", "aboard", "PUT", "berth", "tea")


def book(node, number, cargo):
    return node.call("COMMIT", "ID", f"booking-{number}", "SINCE", 1, "PUT", f"{cargo}/{number}", "aboard")


def upgrade(*nodes):
    rig.BIN = NEW
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()


rig.BIN = outdated()
group = Group()
primary, (first, last) = group.primary(), group.standbys()
versions = [book(primary, number, "tea") for number in range(20)]
first.kill()
if not CONTROL:
    upgrade(first)
    assert until(lambda: "upgrade every member" in first.status()["state_reason"], 20), first.tail()
assert primary.call(*CONFLICTING).startswith("CONFLICT")
versions += [book(primary, number, "tea") for number in range(20, 40)]
assert all(isinstance(version, int) for version in versions)
if CONTROL:
    upgrade(*group.members)
else:
    upgrade(first, primary)
    assert not group.primary(2)
    upgrade(last)
assert group.whole(), group.describe()
assert command("switchover", f"127.0.0.1:{first.port}", "--to", first.name)[0] == 0
resent = [book(first, number, "tea") for number in range(40)]
reused = {str(book(first, number, "rum")).split()[0] for number in range(40)}
conflict = str(first.call(*CONFLICTING))
if resent != versions or reused != {"IDREUSED"} or not conflict.startswith("CONFLICT"):
    finish(False, f"resends got {resent}, reused IDs {reused}, the conflict {conflict}")
finish(True, "every commit, ID and conflict outlived the upgrade")
