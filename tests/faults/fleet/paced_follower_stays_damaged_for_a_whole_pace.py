"""A follower with --pace 1h has just taken a delta, and then finds a damaged page. Its link is up and idle.

It should mend itself within seconds. CONTROL=1 leaves --pace out.
"""
import os
import time

from rig import Err, Node, finish, until

primary = Node("primary").init().primary()
for batch in range(20):
    version = primary.call(
        "COMMIT", *[x for i in range(1000) for x in ("PUT", f"k{batch:03}{i:04}", os.urandom(300))]
    )
time.sleep(1)
ship = Node("ship").follower(primary.addr, *([] if os.environ.get("CONTROL") else ["--pace", "1h"]))
assert ship.reaches(version, 20)
ship.stop()
with open(f"{ship.dir}/data", "r+b") as data:
    data.seek(os.path.getsize(data.name) // 2)
    data.write(bytes(8192))
version = primary.call("COMMIT", "PUT", "z", 1)
time.sleep(1)
ship.args += ["--scrub-rate", 0]
ship.start()
assert ship.reaches(version, 20)


def scan():
    return ship.call("RANGE", "", "", "LIMIT", 100000)


assert str(scan()).startswith("CORRUPT")
began = time.time()
mended = until(lambda: not isinstance(scan(), Err), 45, 0.5)
status = ship.status()
finish(
    bool(mended),
    (
        f"after {time.time() - began:.0f} s the follower is {status['state']}, with"
        f" {status['damaged_ranges']} damaged ranges"
    ),
)
