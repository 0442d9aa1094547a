"""With --sync-followers 1, a depot confirms commits while a ship is at sea. The depot restarts with the same
directories and another name, as after a change of its host's name, and is then put back under the old one.
Commits must go on, at the latest under the old name.

CONTROL=1 restarts it under the same name.
"""
import time

from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
depot, ship = Node("depot").follower(primary.addr), Node("ship").follower(primary.addr)
version = put(primary, "cargo", "ordered")
assert depot.reaches(version, 20) and ship.reaches(version, 20)
time.sleep(3)
ship.stop()
put(primary, "cargo", "aboard")
replies = []
for name in ("depot" if CONTROL else "depot.example", "depot"):
    depot.stop()
    depot.name = name
    depot.start()
    replies.append(primary.call("COMMIT", "PUT", "cargo", name, timeout=15))
    print(name, replies[-1], depot.status()["state"], primary.status().get("state_reason"))
finish(isinstance(replies[-1], int), f"under the new name and the old one, commits got {replies}")
