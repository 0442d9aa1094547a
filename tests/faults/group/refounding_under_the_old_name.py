"""'A majority is gone': after `restore --force` the survivor is started once under the old group name, before
the key in etcd is deleted. It is then stopped and started as the manual says, with the key deleted and a new
name. It should found the group. CONTROL=1 leaves the first start out.
"""
import os
import time

from group_rig import Group
from rig import finish

group = Group()
group.primary().call("COMMIT", "PUT", "cargo", "aboard")
survivor = group.primary()
for member in group.members:
    member.kill()
assert survivor.tool("restore", "--force")[0] == 0
group.members = [survivor]
if not os.environ.get("CONTROL"):
    survivor.start()
    time.sleep(2)
    survivor.stop()
group.etcd.ctl("del", "/tidemark/north")
group.found_again(survivor)
primary = group.primary(20)
group.describe()
finish(
    bool(primary), "it founded the group" if primary else "no primary 20 s after a start as the manual says"
)
