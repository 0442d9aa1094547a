"""The operator of a group of three with etcd takes the whole fleet back to a backup. docs/archive.md says to
follow "A primary restored from a backup", so that is done on the primary: stop, `restore --from --force`,
start. `restore` says that this node is the primary. No link between members is cut, and the only follower is
at sea. Clients go on committing at whichever member is the primary. Then the ship returns, and the restored
node is restarted.

Commits that were acknowledged after the restore must survive, and a primary must serve them. It is right too
if `restore` refuses.

With CONTROL=1 the other members are first stopped and emptied, and the key is deleted, as in "A majority is
gone".
"""
import time

import rig
from faults import CONTROL, put
from group_rig import Group
from pair_rig import Ledger, back_up, follow, must, wipe

group, ledger = Group(), Ledger()
restored, others = group.primary(), group.standbys()
ship = follow(rig.Node("ship"), restored, *others)
backup = back_up(restored)
assert ship.reaches(put(restored, "mistake", "x"), 30)
ship.stop()

restored.stop()
if CONTROL:
    for member in others:
        member.stop()
        wipe(member)
    group.etcd.ctl("del", "/tidemark/north")
code, said = restored.tool("restore", "--from", backup, "--force")
print(f"restore exits {code}: {said}")
if code != 0:
    rig.finish(code == 6, f"restore exits {code}: {said}")
for node in [restored, *others * CONTROL]:
    node.start()
time.sleep(10)
group.describe()
made = ledger.offer(first) if (first := group.primary(15)) else 0

ship.start()
time.sleep(5)
restored.stop()
restored.start()
time.sleep(15)
print(ship.status().get("state"), ship.status().get("state_reason"))
group.describe()
must(
    primary := group.primary(10),
    f"after the restore of {restored.name}, {first and first.name} acknowledged {made} commits;"
    " now no member serves:"
    f" {[member.status().get('state') for member in group.members]}",
)
ledger.commit(primary)
ledger.is_held_by(primary)
mistake = primary.call("GET", "mistake")
rig.finish(mistake is None, f"{primary.name} leads, and reads the mistake as {mistake}")
