"""A program on the library fills its disk, is started again, and erases scattered keys to make room.

Each erase must be taken, and then a put. CONTROL=1 stops before the disk is full.
"""
# Takes minutes
from faults import CONTROL, Disk, own_mounts

own_mounts()
import os
import random

from library_app import App
from rig import TMP, Err, finish

os.environ["XDG_STATE_HOME"] = f"{TMP}/state"
directory = f"{Disk('disk', 40).root}/db"
app = App(directory)
batches = 0
while batches < (500 if CONTROL else 5000) and not isinstance(refusal := app("fill", f"k{batches:05}"), Err):
    batches += 1
assert CONTROL or "room" in refusal, refusal
app.close()

app = App(directory)
keys = [f"k{batch:05}.{number}" for batch in range(batches) for number in range(20)]
erased = 0
for key in random.Random(1).sample(keys, len(keys) // 4):
    if isinstance(app("erase", key), Err):
        break
    erased += 1
again = app("fill", "again")
left = app("count", "k")
finish(
    erased == len(keys) // 4 and isinstance(again, int) and left == len(keys) - erased,
    f"{erased} of {len(keys) // 4} erases were taken, {left} keys are left, and a put then got {again}",
)
