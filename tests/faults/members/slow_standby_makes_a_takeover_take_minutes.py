"""A pair's standby has a disk that takes 8 ms for a read, and a cache that is smaller than the data. One
client overwrites random keys for 25 s, a commit at a time. Then the primary is lost, and the standby is told
to take over.

`takeover` "returns once that member takes commits", so the backlog that it must first apply has to be
bounded, as it is under a load that queues.

With CONTROL=1 the standby's disk is not slowed.
"""
import faults

faults.own_mounts()

import random
import time

import rig
from slow_disk import KEYS, SLOW, load, mount, puts, restart_each
from group_rig import takeover
from pair_rig import Site

site = Site(nodes=[rig.Node("m1").init(), rig.Node("m2", mount())])
m1, m2 = site.members
load(m1)
restart_each(site)
site.hand_over(m1)

if not faults.CONTROL:
    SLOW.touch()
client, end = rig.Client(m1.port), time.time() + 25
while time.time() < end:
    assert isinstance(version := client("COMMIT", *puts(random.sample(range(KEYS), 20), 400)), int), version
    time.sleep(0.01)

m1.kill()
began = time.time()
code, said = takeover(m2)
primary = site.primary(30)
rig.finish(
    primary is m2,
    f"takeover exits {code}, and after {time.time() - began:.0f} s the standby shows version"
    f" {m2.status()['version']}"
    f" of {version}: {said}",
)
