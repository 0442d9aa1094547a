"""Three members without etcd meet two faults, one after the other, and the operator follows the manual's
table.

First m3 is away, m2 is cut off, and m3 returns: `takeover` on m1. m3 is confirmed, the group has its majority
again, and 200 commits are acknowledged, each on two disks of three. Later m1 is lost, and m2's link is
mended. "The primary of three is lost: `takeover` on a standby", and m2's status says to run it there.

m2 and m3 reach each other, and m3 has every commit. So `takeover` on m2 must lose nothing, or exit with 6,
after which m1 is started again. No disk is old or empty, nothing is cloned, and there is no --force.

With CONTROL=1 m2's link is mended before m1 is lost.
"""
import time

import rig
from faults import CONTROL
from group_rig import takeover
from pair_rig import Site, must


def seat(node):
    return next((row["seat"] for row in m1.status().get("members", []) if row["name"] == node.name), None)


site = Site(size=3)
m1, m2, m3 = site.members
m3.kill()
assert rig.until(lambda: seat(m3) == "away", 30)
site.commit(m1)
site.wiring.cut(m2)
m3.start()
time.sleep(2)
if not site.take_over(m1, may_refuse=True):
    site.take_over(m1, "--force")
assert rig.until(lambda: seat(m3) == "confirmed", 30)
assert not m1.status()["group"].get("alone")
site.commit(m1, 200)
assert isinstance(booked := m1.call("COMMIT", "IFABSENT", "slot/12", "PUT", "slot/12", "first"), int)
assert m3.reaches(booked, 30)

if CONTROL:
    site.mend()
m1.kill()
site.wiring.reset()
site.wiring.heal()
time.sleep(8)
site.describe()

code, said = takeover(m2)
print(f"takeover on m2 exits {code}: {said}")
if code == 6:
    site.finish()
must(code == 0, f"takeover on m2 exits {code}: {said}")
again = m2.call("COMMIT", "IFABSENT", "slot/12", "PUT", "slot/12", "second")
held = m2.call("READ", *site.acknowledged)
must(isinstance(held, list), f"m2 reads {held}")
lost = sum(value != wanted for value, wanted in zip(held[2], site.acknowledged.values()))
time.sleep(2)
site.describe()
rig.finish(
    lost == 0 and not isinstance(again, int),
    f"takeover on m2 exits 0, and it lacks {lost} of {len(site.acknowledged)} acknowledged commits; a slot"
    f" that was booked at version {booked} is booked again with the answer {str(again)[:40]}",
)
