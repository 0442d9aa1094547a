"""A follower that cannot reach the primary turns to a listed relay with `--pace`, and stays there although a
relay that is in step has room.
"""
import time

from faults import CONTROL, Link, put, read
from rig import Node, finish, until

primary = Node("primary").init().primary()
read(primary, "k")
version = put(primary, "k", 0)
pace = [] if CONTROL else ["--pace", "1h"]
ships = [Node(f"ship{i}").follower(primary.addr, "--source", primary.addr, *pace) for i in range(2)]
hub = Node("hub").follower(primary.addr, "--source", primary.addr)
link = Link(primary)
depots = [Node(f"depot{i}").follower(link.addr, "--advertise", "127.0.0.1:1") for i in range(5)]
assert all(node.reaches(version, 10) for node in [hub, *ships, *depots])
time.sleep(3)
link.cut = True
end = time.time() + 45
while time.time() < end:
    version = put(primary, "k", version)
    time.sleep(0.2)
assert hub.reaches(version, 5)
until(lambda: all(depot.status()["version"] == version for depot in depots), 5)
names = {node.addr: node.name for node in [hub, *ships, *depots]}
late = [
    f"{depot.name} is {status['lag_ms'] // 1000} s behind below {names.get(status['source'])}"
    for depot in depots
    if (status := depot.status())["version"] < version
]
finish(not late, ", ".join(late) or "every depot is in step")
