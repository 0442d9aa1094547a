"""A bad batch is made while the follower is off, and one of its pages rots on the primary, which rebuilds it
from the follower's older copy and its log. No client writes those keys again. So `diff --at --until` and its
import must undo the whole batch.
CONTROL=1 leaves the page sound.
"""
import os

from archive_rig import archived, start_archiver
from command_rig import at, commit, do
from rot import flip
from faults import CONTROL
from rig import TMP, Node, finish

primary, archive = Node("primary").init().primary(), f"{TMP}/archive"
follower, process = Node("follower").follower(primary.addr), start_archiver(primary, archive)
for first in range(0, 20_000, 500):
    good = commit(
        primary, *[w for n in range(first, first + 500) for w in ("PUT", f"k{n:06}", os.urandom(90))]
    )
assert follower.reaches(good, 30) and archived(archive, good)
follower.stop()
batch = {f"k{n:06}": os.urandom(90) for n in range(10_000, 10_020)}
bad = commit(primary, *[word for record in batch.items() for word in ("PUT", *record)])
assert archived(archive, bad)
process.stop(), primary.stop()
if not CONTROL:
    flip(data := f"{primary.dir}/data", open(data, "rb").read().index(batch["k010010"]))
primary.start(), follower.start()
assert follower.reaches(commit(primary, "PUT", "other", 1), 40)
said = do(
    "diff",
    at(primary),
    archive,
    "--at",
    good,
    "--until",
    bad,
    "--start",
    "k",
    "--end",
    "l",
    "-o",
    f"{TMP}/undo.jsonl",
)
do("import", at(primary), f"{TMP}/undo.jsonl", "--state-dir", f"{TMP}/notes")
left = sum(now == wrong for now, wrong in zip(primary.call("READ", *batch)[2], batch.values()))
finish(not left, f"{left} of 20 bad values stay: {said.splitlines()[-2:]}")
