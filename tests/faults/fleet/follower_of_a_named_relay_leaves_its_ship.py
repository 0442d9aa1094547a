"""A follower whose `--primary` names only its relay, by a host name, turns to other relays when that one is
cut off. With the relay's address spelled as in the list, it stays.
"""
import time

from faults import CONTROL, Link, put, read
from rig import Node, finish, until

primary = Node("primary").init().primary()
read(primary, "k")
version = put(primary, "k", "old")
shore = Node("shore").follower(primary.addr)
link = Link(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr)
address = ship.addr if CONTROL else f"localhost:{ship.fleet}"
bridge = Node("bridge").follower(address)
assert all(node.reaches(version, 10) for node in (shore, ship, bridge))
time.sleep(3)
ship.stop()
put(primary, "k", "new")
left = until(lambda: bridge.status()["source"] == shore.addr, 25)
finish(not left, "it is fed from the shore" if left else "it waits for its own relay")
