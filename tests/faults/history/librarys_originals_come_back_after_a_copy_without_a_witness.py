"""A folder holds a library database and its state directory. It is renamed aside, and the program commits on
a copy of the database alone, at the same path. The original is renamed back. It is older than what was last
open at its path, so it must be refused. CONTROL=1 makes no copy, and it must open.
"""
import os
import shutil

from faults import CONTROL, own_mounts, sh

own_mounts()
from library_app import App
from rig import NODES, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
os.mkdir(folder := "/srv/app")
os.environ["STATE_DIRECTORY"] = f"{folder}/state"


def commit(key):
    app = App(f"{folder}/bookings")
    assert isinstance(app("put", key), int) and app.close() == 0


commit("slot/1")
os.rename(folder, "/srv/kept")
if not CONTROL:
    shutil.copytree("/srv/kept/bookings", f"{folder}/bookings")
    commit("slot/2")
    shutil.rmtree(folder)
os.rename("/srv/kept", folder)
app = App(f"{folder}/bookings")
keys = app("count", "slot/")
app.close()
NODES.clear()
finish((keys == 1) == CONTROL, f"of {1 if CONTROL else 2} acknowledged keys it has: {keys}")
