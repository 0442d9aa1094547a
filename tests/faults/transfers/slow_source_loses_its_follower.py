"""A follower returns after 8 s to a primary whose reads have become slow. The primary takes many seconds to
weigh the steps that it has kept against a delta. The follower must keep its link meanwhile, and get there.
Then it returns once more, while the primary's reads hang. That link it must give up.
CONTROL=1 leaves the reads fast at the first return. Needs cc and libfuse3-dev.
"""
from faults import CONTROL, own_mounts

own_mounts()
import random
import time

import slow_disk
from scale_rig import logged, ship
from rig import TMP, Node, finish, until

GIVES_UP = "has newer versions and sends none"
primary = Node("primary", slow_disk.mount())
primary.state = f"{TMP}/primary.state"
primary.init().primary("--cache-mb", 8)
slow_disk.load(primary)
follower = ship("follower", primary.addr)


def leave_and_return(fault):
    assert follower.reaches(primary.call("VERSION")[0], 60)
    assert until(lambda: follower.status()["state"] == "in_step", 30)
    follower.stop()
    for _ in range(80):
        version = primary.call("COMMIT", *slow_disk.puts(random.sample(range(slow_disk.KEYS), 50), 400))
        time.sleep(0.1)
    if fault is not None:
        slow_disk.SLOW.write_text(fault)
    follower.start()
    return version, time.time()


version, began = leave_and_return(None if CONTROL else "")
until(lambda: logged(follower, GIVES_UP) > 2 or follower.reaches(version, 0), 120)
lost = logged(follower, GIVES_UP)
story = f"in {time.time() - began:.0f} s the follower gave up {lost} links to a slow primary"
if lost or not follower.reaches(version, 0):
    finish(False, f"{story}, and is {follower.status()['state']}")

slow_disk.SLOW.unlink(missing_ok=True)
version, began = leave_and_return("o")
left = until(lambda: logged(follower, GIVES_UP), 40)
slow_disk.SLOW.unlink()
finish(left, f"{story}. It {'left' if left else 'still kept'} a hung one after {time.time() - began:.0f} s")
