"""A library's directory is backed up, and its program goes on to make 100 more commits. The backup is tried
out in another folder, with one test commit. Later that folder is put in the place of the real one.

Opening it must throw kCorrupt, since the witness is intact and the 100 commits are gone. CONTROL=1 only reads
in the trial.
"""
import os
import shutil
import time

from library_app import App
from rig import TMP, finish

App.log = ""
os.environ["STATE_DIRECTORY"] = f"{TMP}/state"
real, trial = f"{TMP}/bookings", f"{TMP}/trial"
app = App(real)
assert isinstance(app("put", "old/1"), int)
app.close()
shutil.copytree(real, trial)

app = App(real)
assert all(isinstance(app("put", f"new/{n}"), int) for n in range(100))
time.sleep(1)
tried = App(trial)
assert tried("count", "old/") == 1
if not os.environ.get("CONTROL"):
    assert isinstance(tried("put", "test"), int)
tried.close()
app.close()

shutil.rmtree(real)
shutil.copytree(trial, real)
app = App(real)
if app.opened != "open":
    finish("lost commits" in app.opened, app.opened)
finish(False, f"it opens without a word, and has {app('count', 'new/')} of the 100 acknowledged commits")
