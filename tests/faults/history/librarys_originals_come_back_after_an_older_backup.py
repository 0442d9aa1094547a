"""A folder holds a library database and its state directory. It is renamed aside, and the program commits on
an older backup of the database alone, at the same path. The original is renamed back, and must be refused.
The backup is from before a `restore --accept-damage` of the original, or from before it was moved to this
path. CONTROL=1 takes the backup after those.
"""
# Known issue: originals-back
import os
import shutil

from faults import CONTROL, own_mounts, sh

own_mounts()
from library_app import App
from rig import BIN, NODES, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)


def commit(directory, key):
    app = App(directory)
    assert isinstance(app("put", key), int) and app.close() == 0


wrong = []
for how in "restored", "moved":
    os.mkdir(folder := f"/srv/{how}")
    os.environ["STATE_DIRECTORY"] = f"{folder}/state"
    database, backup = f"{folder}/bookings", f"{folder}.backup"
    first = f"{folder}/first" if how == "moved" else database
    commit(first, "a")
    shutil.copytree(first, backup)
    if how == "moved":
        os.rename(first, database)
    else:
        sh(BIN, "restore", database, "--accept-damage", "--state-dir", f"{folder}/state")
    commit(database, "b")
    if CONTROL:
        shutil.rmtree(backup)
        shutil.copytree(database, backup)
    os.rename(folder, f"{folder}.kept")
    shutil.copytree(backup, database)
    commit(database, "on-the-copy")
    os.rename(folder, f"{folder}.copy")
    os.rename(f"{folder}.kept", folder)
    app = App(database)
    if app.opened == "open":
        wrong.append(f"{how}: it opens, with {app('count', 'on')} of the copy's 1 commit")
    app.close()
NODES.clear()
finish(not wrong, f"wrong: {wrong}")
