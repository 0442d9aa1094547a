"""`restore --from --force` on a member whose DIR was damaged or emptied must not go on while the other
members run.

They would acknowledge commits that its jump abandons, and be fenced once it starts. It must work once they
have stopped, and are named. CONTROL=1 leaves DIR as it is.
"""
import os
import shutil

from faults import CONTROL
from group_rig import Pair
from pair_rig import Ledger, back_up, damage
from rig import TMP, finish

group, ledger = Pair(3), Ledger()
primary, victim = group.primary(), group.standbys()[0]
others = [each for each in group.members if each is not victim]
peers = "--peers", ",".join(each.addr for each in others)
ledger.commit(primary, 5)
backup = back_up(primary)
victim.kill()


def restore(*options):
    code, said = victim.tool("restore", "--from", backup, "--force", "--patience", "2s", *options)
    print(said)
    return code


if not CONTROL:
    damage(f"{victim.dir}/member")
codes = [restore()]
if not CONTROL:
    shutil.rmtree(victim.dir)
    os.mkdir(victim.dir)
    shutil.copy(f"{TMP}/primary.key", victim.dir)
codes += [restore(), restore(*peers)]
for each in others:
    each.kill()
codes.append(restore(*peers))
finish(
    codes == [6, 6, 6, 0],
    f"restore exits with {codes}: damaged, emptied, with --peers, and once the others have stopped",
)
