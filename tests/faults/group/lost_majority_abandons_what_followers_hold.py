"""One member is down for maintenance when the other two are lost for good. A follower holds every commit. 'A
majority is gone' says that commits which only the lost members held are lost, and is followed to the letter.
CONTROL=1 keeps the survivor up until the end.
"""
import os
import time

from group_rig import Group
from rig import Node, finish

group = Group()
primary, survivor = group.primary(), group.standbys()[0]
follower = Node("depot").follower(group.addrs)
if not os.environ.get("CONTROL"):
    survivor.stop()
for n in range(100):
    version = primary.call("COMMIT", "PUT", f"booking/{n}", "made")
assert follower.reaches(version, 10)
time.sleep(0.5)
for member in group.members:
    member.kill()
print(survivor.tool("restore", "--force"))
group.found_again(survivor)
assert group.primary() and follower.reaches(survivor.call("VERSION")[0], 30)
kept = [len(node.call("RANGE", "booking/", "booking0")[2]) // 2 for node in (survivor, follower)]
finish(
    kept == [100, 100],
    f"of 100 acknowledged commits that a running follower held, primary and follower keep {kept}",
)
