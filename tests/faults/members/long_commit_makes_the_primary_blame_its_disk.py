"""Three members with etcd. The primary's disk takes 8 ms for a read, and its cache is cold. One commit
overwrites 4,000 scattered keys, so applying it takes over 10 s, and the disk answers throughout.

"A long commit ... deposes nobody": the commit must be acknowledged, as a single primary does.

With CONTROL=1 the node is a single primary, on the same disk.
"""
import faults

faults.own_mounts()

import time

import rig
from slow_disk import KEYS, SLOW, load, mount, puts, restart_each
from group_rig import Group, command

m1 = rig.Node("m1", mount()).init()
if faults.CONTROL:
    load(m1.primary("--cache-mb", 64))
    m1.stop()
    faults.read(m1.start(), "box", 30)
else:
    group = Group(founder=m1)
    load(group.primary())
    restart_each(group)
    assert command("switchover", f"127.0.0.1:{m1.port}", "--to", "m1")[0] == 0

SLOW.touch()
began = time.time()
reply = m1.call("COMMIT", *puts(range(0, KEYS, 25), 8), timeout=100)
rig.finish(isinstance(reply, int), f"after {time.time() - began:.0f} s the commit gets {reply}")
