"""A pair's primary has default limits, and its standby is down. A client resends one commit
of 1 MB (same ID), gives up and hangs up, 520 times. Commits may wait, but with every client gone and the
commit on disk, reads must go on. CONTROL=1 leaves the standby running.
"""
import os
import time

from group_rig import Pair
from rig import finish, until

primary, standby = Pair(options=("--cache-mb", 16)).members
assert isinstance(primary.call("COMMIT", "PUT", "manifest", "m" * 600_000), int)
if not os.environ.get("CONTROL"):
    standby.kill()
value = os.urandom(1 << 20)
for _ in range(520):
    primary.call("COMMIT", "ID", "upload-7", "SINCE", 1, "PUT", "scan", value, timeout=0.03)
until(lambda: primary.status()["clients"]["connected"] == 1, 80, 1)
clients, reply = primary.status()["clients"], primary.call("READ", "manifest")
if "LOADING" in str(reply)[:20]:  # a pair's primary ends the reads of its first 4 s without a standby
    time.sleep(3)
    reply = primary.call("READ", "manifest")
finish(
    isinstance(reply, list),
    (
        f"with {clients['connected']} connection and {primary.rss_mb()} MB resident, status counts "
        f"{clients['buffered_bytes'] >> 20} MB of buffers, and a READ of 600 kB gets: {str(reply)[:60]}"
    ),
)
