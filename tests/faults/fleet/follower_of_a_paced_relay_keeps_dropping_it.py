"""A relay with --pace 30s, as on a ship, feeds a follower on board that has --source. Nothing fails.

The follower should keep its link. CONTROL=1 leaves --pace out.
"""
import os
import time

from rig import Node, finish

primary = Node("primary").init().primary()
primary.call("SET", "clock", 0)
relay = Node("relay").follower(primary.addr, *([] if os.environ.get("CONTROL") else ["--pace", "30s"]))
assert relay.reaches(1, 20)
cabin = Node("cabin").follower(primary.addr, "--source", relay.addr)
assert cabin.reaches(1, 20)
for tick in range(250):
    primary.call("SET", "clock", tick)
    time.sleep(0.1)
drops = [line for line in open(cabin.log) if "lost the source" in line]
print(*drops[:2], sep="")
finish(not drops, f"the follower dropped its sound link {len(drops)} times in 25 s")
