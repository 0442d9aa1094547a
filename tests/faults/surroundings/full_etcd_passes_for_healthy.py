"""Another user fills a shared etcd, which then answers reads and refuses writes. So no takeover is possible.

Some member should say so before the primary dies. CONTROL=1 leaves etcd its room.
"""
import os
import time

from faults import CONTROL, put
from group_rig import Group
from rig import Node, finish, until


os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(2 << 20)

group = Group()
old = group.primary()
put(old, "cargo", 1)
time.sleep(3)
if not CONTROL:
    assert until(lambda: group.etcd.ctl("put", "other", "x" * 100_000)[0] != 0, 30, 0)
    assert "NOSPACE" in group.etcd.ctl("alarm", "list")[1]


def warnings():
    put(old, "cargo", 2)
    return [
        text
        for s in map(Node.status, group.members)
        for text in (s["group"].get("etcd_trouble"), s.get("state_reason"))
        if text
    ]


warned = until(warnings, 20, 0.2)
old.kill()
new = group.primary(15)
group.describe()
finish(new or warned, f"warnings: {warned}; then {new.name if new else 'nobody'} took over")
