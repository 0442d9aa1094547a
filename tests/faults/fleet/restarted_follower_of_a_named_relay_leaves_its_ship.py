"""A follower whose `--primary` names only its relay, by a host name, restarts while that relay is down. It
should wait for it, and not use the ship's link to the shore. CONTROL=1 spells the address as the list does.
"""
import time

from faults import CONTROL, put, read
from rig import Node, finish, until

primary = Node("primary").init().primary()
read(primary, "k")
version = put(primary, "k", "old")
shore, ship = (Node(name).follower(primary.addr) for name in ("shore", "ship"))
bridge = Node("bridge").follower(ship.addr if CONTROL else f"localhost:{ship.fleet}")
assert all(node.reaches(version, 10) for node in (shore, ship, bridge))
time.sleep(3)
ship.stop()
bridge.kill()
put(primary, "k", "new")
bridge.start()
left = until(lambda: bridge.status()["source"] == shore.addr, 20)
finish(not left, "it is fed from the shore" if left else "it waits for its own relay")
