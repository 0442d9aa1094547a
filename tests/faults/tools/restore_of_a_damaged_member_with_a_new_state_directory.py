"""A member whose DIR/member is damaged, and whose state directory is new, is restored with --force beside
running members. It must exit with 6, with and without --peers. CONTROL=1 keeps the state directory.
"""
import os
import shutil

from faults import CONTROL
from group_rig import Pair
from pair_rig import Ledger, back_up, damage
from rig import finish

group = Pair(3)
primary, victim = group.primary(), group.standbys()[0]
Ledger().commit(primary, 5)
backup = back_up(primary)
victim.kill()
damage(f"{victim.dir}/member")
if not CONTROL:
    shutil.rmtree(victim.state)
    os.mkdir(victim.state)
ways = ["--from", backup], ["--accept-damage"], ["--from", backup, "--peers", group.addrs]
codes = [victim.tool("restore", "--force", "--patience", "1s", *way)[0] for way in ways]
finish(set(codes) == {6}, f"restore exits with {codes} beside two running members")
