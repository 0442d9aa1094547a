"""One standby of three has a disk that takes 8 ms for a read, and a cache that is smaller than the data. One
client puts short values to random keys for 12 s. The slow standby is then half a minute of work behind, but
that is less than 1 MiB of entries. The other standby is sound and in step.

The operator runs `switchover` with no `--to`, as SIGTERM does. Commits must go on within seconds. If the
sound standby happens to be chosen, the script tries again from there.

With KILL=1 the primary is killed instead, before its last commit has reached the sound standby. With etcd "a
standby takes over in about a second". With CONTROL=1 the standby's disk is not slowed.
"""
# Needs idle cores
import faults

faults.own_mounts()

import os
import random
import time

import rig
from group_rig import Group, command
from harness.wiring import Wiring
from slow_disk import KEYS, SLOW, load, mount, puts, restart_each

group, wiring = Group(size=0, options=("--cache-mb", 16)), Wiring()
m1, m2, slow = rig.Node("m1").init(), rig.Node("m2"), rig.Node("slow", mount())
for member in (m1, m2, slow):
    group.enlist(member, *wiring.options_for(member, member.addr))
group.lead_from(m1)
load(m1)
restart_each(group)
group.lead_from(m1)

if not faults.CONTROL:
    SLOW.touch()
client, end = rig.Client(m1.port), time.time() + 12
while time.time() < end:
    assert isinstance(reply := client("COMMIT", *puts(random.sample(range(KEYS), 10), 8)), int), reply
    time.sleep(0.01)
lag_ms = slow.status()["lag_ms"]
in_step = next(row.get("in_step") for row in m1.status()["members"] if row["name"] == "slow")


def commits():
    return any(isinstance(each.call("COMMIT", "PUT", "cargo", 1, timeout=1), int) for each in group.members)


for _ in range(1 if os.environ.get("KILL") else 8):
    primary, began = group.primary(), time.time()
    if os.environ.get("KILL"):
        wiring.cut(m1, m2)
        client("COMMIT", "PUT", "cargo", 0)
        m1.kill()
        said = "the primary was killed"
    else:
        said = "switchover exits %d: %s" % command("switchover", f"127.0.0.1:{primary.port}")
    if not (went_on := rig.until(commits, began + 15 - time.time())):
        break
group.describe()
rig.finish(
    went_on,
    f"commits {'go on' if went_on else 'still stand'} after {time.time() - began:.0f} s. The slow standby"
    f" lagged by {lag_ms} ms, with in_step {in_step} at the primary; {said}",
)
