"""A library's directory is backed up, and its program goes on to make 100 more commits. The backup is tried
out with one test commit on a second machine, or in a container, which has it at the usual path and has a
state directory of its own. Later that copy is put in the place of the real one.

Opening it must throw kCorrupt, since the witness is intact and the 100 commits are gone. CONTROL=1 has the
trial at another path.
"""
import os
import shutil
import time

from faults import CONTROL, sh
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
app.close()
time.sleep(2)

os.environ["STATE_DIRECTORY"] = f"{TMP}/second-machine"
sh("mount", "--bind", trial, real)
tried = App(trial if CONTROL else real)
assert tried("count", "new/") == 0 and isinstance(tried("put", "test"), int)
tried.close()
sh("umount", real)

os.environ["STATE_DIRECTORY"] = f"{TMP}/state"
shutil.rmtree(real)
shutil.copytree(trial, real)
app = App(real)
if app.opened != "open":
    finish("lost commits" in app.opened, app.opened)
finish(False, f"it opens without a word, and has {app('count', 'new/')} of the 100 acknowledged commits")
