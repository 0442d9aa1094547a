"""`verify` calls a member and a follower sound that have lost all their data, though their witnesses name a
version.

Each was started once on its emptied DIR, as after a disk that did not mount, and reached nobody. CONTROL=1
puts an old copy of DIR back instead, for which `verify` exits with 3.
"""
import shutil

from faults import CONTROL, copy_out
from group_rig import Pair
from pair_rig import Ledger, follow
from rig import Node, finish

pair, ledger = Pair(), Ledger()
primary, standby = pair.primary(), pair.standbys()[0]
follower = follow(Node("f"), *pair.members)
assert follower.reaches(ledger.commit(primary), 20)
follower.stop(), standby.stop()
put_back = copy_out(follower.dir, standby.dir)
follower.start(), standby.start()
assert pair.whole()
version = ledger.commit(pair.primary(), 5)
assert follower.reaches(version, 20) and standby.reaches(version, 20)
for node in follower, standby, primary:
    node.kill()
if CONTROL:
    put_back()
codes = {}
for node in follower, standby:
    if not CONTROL:
        shutil.rmtree(node.dir)
        node.start().stop()
    codes[node.name], said = node.tool("verify")
    print(said)
    codes[f"{node.name}, compact"] = node.tool("compact")[0]
finish(set(codes.values()) == {3}, f"verify of nodes that lack version {version} exits with {codes}")
