"""A primary, a follower and a pair are killed again and again, each time long before a checkpoint's interval
has passed. What a start has replayed must be saved at once, or the logs add up.
CONTROL=1 stops them cleanly.
"""
import os
from pathlib import Path

from faults import CONTROL
from group_rig import Pair
from rig import TMP, Node, finish, until

pair = Pair()
pair_key = Path(TMP, "primary.key").read_bytes()
primary = Node("primary").init().primary()
Path(TMP, "primary.key").write_bytes(pair_key)
follower = Node("follower").follower(primary.addr)
assert follower.reaches(1, 30)
nodes, unsaved = [primary, follower, *pair.members], set()


def with_long_logs():
    """Each run logs 500 kB that cannot be packed."""
    return {node.name for node in nodes if node.status()["store"]["log_bytes"] > 100_000}


for run in range(3):
    for writer, readers in (primary, [follower]), (pair.primary(), pair.members):
        versions = [writer.call("COMMIT", "PUT", f"{run}/{n}", os.urandom(10_000)) for n in range(50)]
        for node in writer, *readers:
            assert node.reaches(versions[-1], 30)
    for node in reversed(nodes):
        node.stop() if CONTROL else node.kill()
    for node in nodes:
        node.start()
    assert pair.whole()
    until(lambda: not with_long_logs(), 8)
    unsaved |= with_long_logs()
finish(not unsaved, f"8 s after a start, these would replay the same log again: {sorted(unsaved)}")
