"""A name has two addresses. The first takes connections and says nothing, as a frozen process does.

Followers that have their primary or their proxy by such a name must get a commit, and a group that has etcd
by one must take over. CONTROL=1 leaves the first address working.
"""
import time

import name_servers
from faults import CONTROL, put
from fronts import front
from group_rig import Group
from rig import Node, finish, free_port

name_servers.first.hosts = ["127.0.0.4", "127.0.0.5"]
hung = False


def by_name(target):
    port = free_port()
    front(target, lambda _: not hung or time.sleep(1000), at=("127.0.0.4", port))
    front(target, at=("127.0.0.5", port))
    return f"both.test:{port}"


group = Group(size=0)
group.etcd.url = "http://" + by_name(group.etcd.url.removeprefix("http://"))
for node in (Node("m1").init(), Node("m2"), Node("m3")):
    group.enlist(node)
assert group.whole()
old, hung = group.primary(), not CONTROL
version, began = put(old, "cargo", 1), time.time()
ships = [
    Node("direct").follower(by_name(old.addr)),
    Node("proxied").follower(old.addr, "--proxy", by_name(None)),
]
fed = [ship.name for ship in ships if ship.reaches(version, 25)]
print(f"fed after {time.time() - began:.1f} s: {fed}")
old.kill()
began = time.time()
new = group.primary(30)
finish(new and len(fed) == 2, f"{new.name if new else 'nobody'} leads after {time.time() - began:.1f} s")
