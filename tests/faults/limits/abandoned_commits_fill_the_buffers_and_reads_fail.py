"""A primary with default limits has --sync-followers 1, and its follower is down. A client resends one commit
of 1 MB (same ID), gives up and hangs up, 520 times. Commits may wait, but with every client gone and the
commit on disk, reads must go on. CONTROL=1 leaves the follower running.
"""
import os

from rig import Node, finish, until

primary = Node("primary").init().primary("--sync-followers", 1, "--cache-mb", 16)
follower = Node("follower").follower(primary.addr)
assert isinstance(primary.call("COMMIT", "PUT", "manifest", "m" * 600_000), int)
if not os.environ.get("CONTROL"):
    follower.kill()
value = os.urandom(1 << 20)
for _ in range(520):
    primary.call("COMMIT", "ID", "upload-7", "PUT", "scan", value, timeout=0.03)
until(lambda: primary.status()["clients"]["connected"] == 1, 80, 1)
clients, reply = primary.status()["clients"], primary.call("READ", "manifest")
finish(
    isinstance(reply, list),
    (
        f"with {clients['connected']} connection and {primary.rss_mb()} MB resident, status counts "
        f"{clients['buffered_bytes'] >> 20} MB of buffers, and a READ of 600 kB gets: {str(reply)[:60]}"
    ),
)
