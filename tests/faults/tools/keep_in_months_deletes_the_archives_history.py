"""An archive has ten points. The operator restarts the archiver with `--keep 6M`, meaning six months. Ten
minutes later, on a clock that runs 100 times as fast, the first point must still restore, or the option have
been refused.
CONTROL=1 gives 180d.
"""
import os
import time

from archive_rig import archived, start_archiver, files_of
from command_rig import at, background, clock, commit
from faults import CONTROL
from rig import TMP, Node, finish

primary, archive = Node("primary").init().primary(), f"{TMP}/archive"
process, versions = start_archiver(primary, archive), []
for _ in range(10):
    versions.append(commit(primary, "PUT", "tariff", os.urandom(20_000)))
    assert archived(archive, versions[-1])
process.stop()
keep = ["--keep", "180d" if CONTROL else "6M", "--timeout", "0"]
fast = [word for word in clock("+0 x100") if "MONOTONIC" not in word]
process = background("archiver", "archive", at(primary), archive, *keep, before=fast)
for _ in range(100):
    commit(primary, "PUT", "tariff", os.urandom(20_000))
    time.sleep(0.1)
print("the archiver exits", process.stop(), process.tail())
left = {version for _, version in files_of(archive)} & set(versions)
code, said = Node("copy").tool("restore", "--from", archive, "--at", versions[0])
finish(
    len(left) == 10 and code == 0,
    f"{len(left)} of 10 points are left after a quarter of an hour; restore: {said[-110:]}",
)
