"""A new member 150 ms away takes its copy of 100 MB while the primary, with --pin-mb 16, takes 5 MB/s of
overwrites.

A transfer that the budget ends should go on toward a newer version, so the member should get its data.
CONTROL=1 leaves --pin-mb out.
"""
import os
import threading
import time

from faults import CONTROL, Link
from group_rig import Group
from rig import Node, finish, until

group = Group(2, options=("--cache-mb", 32, *(() if CONTROL else ("--pin-mb", 16))))
primary = group.primary()


def write(batch):
    return primary.call(
        "COMMIT", *[x for i in range(1000) for x in ("PUT", f"k{batch % 100:03}{i:05}", os.urandom(1000))]
    )


for batch in range(100):
    loaded = write(batch)


def load():
    for batch in range(1 << 30):
        began = time.time()
        write(batch)
        time.sleep(max(0, began + 0.2 - time.time()))


threading.Thread(target=load, daemon=True).start()
member = Node("m3")
link = Link(member)
link.delay = 0.15
group.enlist(member, "--advertise", link.addr)
began = time.time()
copied = until(lambda: member.status().get("snapshots_applied"), 90, 0.5)
s = member.status()
print(member.tail(2))
finish(
    copied,
    (
        f"after {time.time() - began:.0f} s it is {s['state']} at version {s['version']}, and has received"
        f" {s['fleet_bytes_received'] / 1e6:.0f} MB; the budget ended"
        f" {open(primary.log).read().count('oldest pins')} copies"
    ),
)
