"""Under `followers`, one region spends the month's shared budget. The ship is off for 35 days, and all clocks
are right. Back on, it cannot reach that region's primary. In the new month the other region must take data.
CONTROL=1 lets it reach both.
"""
import os
import time
from pathlib import Path

from command_rig import background, clock, commit
from faults import CONTROL
from rig import BIN, TMP, Node, finish

primaries = [Node(f"{name}-primary").init().primary() for name in ("north", "south")]
north, south = regions = [Node("north"), Node("south")]
tables = "".join(
    f'[[follower]]\ndir="{region.dir}"\nlisten="127.0.0.1:{region.port}"\n'
    f'primary=["{primary.addr}"]\ntoken-file="{primary.dir}/join.token"\n'
    for region, primary in zip(regions, primaries)
)


def start(settings, before=()):
    Path(TMP, "followers.toml").write_text(f'state-dir="{TMP}/state"\n{settings}\n{tables}')
    return background("followers", "followers", "--config", f"{TMP}/followers.toml", before=before)


ship = start('monthly-budget="100GB"')
assert north.reaches(1, 30) and south.reaches(1, 30)
time.sleep(4)  # both hear the date
assert north.reaches(commit(primaries[0], "PUT", "scan", os.urandom(10_000_000)), 30)
time.sleep(2)
for node in (ship, *primaries):
    node.stop()
for primary in primaries if CONTROL else primaries[1:]:
    primary.program = [*clock("+35d"), BIN]
    commit(primary.start(), "PUT", "cargo", 1)
ship = start('monthly-budget="10MB"', clock("+35d"))
time.sleep(8)
reached = south.reaches(commit(primaries[1], "PUT", "cargo", 2), 45)
status, spent = south.status(), north.status()["month_bytes"]
ship.stop()
stopped = not reached and "is spent" in status["state_reason"]
finish(
    not stopped,
    f"north counts {spent} bytes; south got the commit: {reached},"
    f" with {status['monthly_budget']} to spend: {status['state_reason']}",
)
