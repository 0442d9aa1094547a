"""The volume with a library's directory and its witness is rolled back, to before its first commit and to
after it. No version may be given out again. CONTROL=1 only reopens it.
"""
import os

from faults import CONTROL, Disk, own_mounts

own_mounts()
from library_app import App
from rig import finish

disk = Disk("disk")
os.environ.pop("STATE_DIRECTORY", None)
os.environ["XDG_STATE_HOME"] = f"{disk.root}/state"
directory = f"{disk.root}/bookings"
app, given = App(directory), []
for _ in range(2):
    roll_back = disk.snapshot()
    for _ in range(2):
        given += [app("put", "slot") for _ in range(3)]
        app.close()
        if not CONTROL:
            roll_back()
        app = App(directory)
    given.append(app("put", "slot"))
assert all(isinstance(version, int) for version in given), given
finish(given[0] == 2 and given == sorted(set(given)), f"the versions were {given}")
