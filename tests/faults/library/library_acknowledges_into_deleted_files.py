"""The library goes on acknowledging commits after one of its files is deleted.

A program makes 100 commits. Then `data` is deleted (or with FILE=log, the current log). After 2 s it makes
100 more, and closes the database (with FILE=log it is killed). Every commit that returned a version must be
there on reopening.
CONTROL=1 deletes nothing.
"""
import glob
import os
import time

from library_app import App
from rig import TMP, finish

directory, log = f"{TMP}/bookings", os.environ.get("FILE") == "log"
app = App(directory)
assert all(isinstance(app("put", f"early/{n}"), int) for n in range(100))
if not os.environ.get("CONTROL"):
    os.remove(max(glob.glob(f"{directory}/log.*")) if log else f"{directory}/data")
time.sleep(2)
acknowledged = sum(isinstance(app("put", f"late/{n}"), int) for n in range(100))
app.kill() if log else print("closed with", app.close())
app = App(directory)
early, late = app("count", "early/"), app("count", "late/")
print("a new commit gets", app("put", "new"))
finish(
    acknowledged == 0 or late == acknowledged,
    (
        f"{acknowledged} later commits were acknowledged; on reopening, later keys: {late}; earlier keys:"
        f" {early}"
    ),
)
