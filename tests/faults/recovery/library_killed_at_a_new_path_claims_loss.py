"""A library database is closed cleanly and moved. The program is killed while it first opens it there, at
each of its syncs in turn.

Nothing was lost or put back, so the constructor must recover. CONTROL=1 kills it at the old path.
"""
import itertools
import os
import subprocess

from faults import CONTROL
from library_app import App
from rig import NODES, TMP, finish

os.environ.pop("STATE_DIRECTORY", None)
os.environ["XDG_STATE_HOME"] = f"{TMP}/state"
refusals = []
for sync in itertools.count(1):
    app = App(directory := f"{TMP}/bookings{sync}")
    assert isinstance(app("put", "slot/1"), int) and app.close() == 0
    if not CONTROL:
        os.rename(directory, directory := f"{directory}-moved")
    killer = ["strace", "-f", "-o", os.devnull, "-e", f"inject=fdatasync:signal=KILL:when={sync}"]
    if subprocess.run([*killer, f"{TMP}/app", directory], input=b"", capture_output=True).returncode == 0:
        break
    app = App(directory)
    if (keys := app("count", "slot/")) != 1:
        refusals.append(keys)
    app.close()
NODES.clear()
assert sync > 1, "strace killed nothing"
finish(not refusals, f"after {len(refusals)} of {sync - 1} kills it does not open {refusals[:1]}")
