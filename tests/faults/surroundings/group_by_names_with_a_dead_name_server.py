"""A group has etcd and its members by name, and the first of two name servers is down.

So a look-up takes 5 s. The group must form. Later the second dies with the primary, and a standby must
take over. CONTROL=1 keeps both up.
"""
import time

import name_servers
from faults import CONTROL, put
from group_rig import Group
from rig import Node, finish

name_servers.first.silent = not CONTROL
group = Group(size=0)
group.etcd.url = group.etcd.url.replace("127.0.0.1", "etcd.test")
for node in (Node("m1").init(), Node("m2"), Node("m3")):
    group.enlist(node, "--advertise", f"{node.name}.test:{node.fleet}")
if not group.whole(60):
    finish(False, "the group did not form")
put(group.primary(), "cargo", 1)
time.sleep(8)
name_servers.second.silent = not CONTROL
group.primary().kill()
began = time.time()
new = group.primary(30)
finish(new, f"{new.name if new else 'nobody'} leads after {time.time() - began:.1f} s")
