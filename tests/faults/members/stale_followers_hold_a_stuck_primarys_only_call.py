"""A pair's standby is lost while a commit waits for it, and the page that the commit changes rots. The
restarted survivor cannot open its term. Twelve followers that are older than that page keep calling. Then a
ship calls that has it.

"The primary then takes no commits until a member or follower sends it that page, so start any that is down."
So it must be mended within 25 s of the ship's start.

With CONTROL=1 the older followers stay down.
"""
import os
import threading
import time

import rig
from faults import CONTROL, read
from group_rig import takeover
from pair_rig import Site
from rot import spoil

site = Site()
m1, m2 = site.members
older = [site.follower(f"older{n}") for n in range(12)]
for follower in older:
    follower.stop()
ship = site.follower("ship")
values = {f"box/{n:05}": os.urandom(200) for n in range(5000)}
keys = list(values)
for at in range(0, len(keys), 500):
    version = m1.call("COMMIT", *[word for key in keys[at : at + 500] for word in ("PUT", key, values[key])])
assert ship.reaches(version, 30)
ship.stop()
m1.stop()
m1.start()
assert site.whole(60)

# Its commits go on for a moment after the standby's last answer, and a busy machine can miss that moment.
while True:
    site.hand_over(m1)
    assert isinstance(site.send(m1), int)
    m2.kill()
    if str(m1.call("SET", keys[2500], "again")).startswith("TIMEOUT"):
        break
    m2.start()
    assert site.whole(60)
m1.kill()
assert spoil(m1, values[keys[2500]][50:114])
m1.start()
for follower in [] if CONTROL else older:
    follower.start()
threading.Thread(target=takeover, args=[m1, "--force"], daemon=True).start()
time.sleep(20)
assert rig.until(lambda: "A commit cannot be applied" in m1.status()["state_reason"], 60)

ship.start()
began = time.time()
reply = read(m1, keys[2500], 25)
rig.finish(
    isinstance(reply, list), f"{time.time() - began:.0f} s after the ship's start, a read gets {reply}"
)
