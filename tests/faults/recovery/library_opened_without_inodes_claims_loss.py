"""A library database is closed cleanly and renamed, and its disk has no inode left when it is next opened.
Room returns, and the program commits, closes cleanly, and opens it again.

Nothing was lost, copied or put back, so it must open. CONTROL=1 leaves inodes free.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()

import os

from library_app import App
from rig import NODES, TMP, finish, until

os.environ.pop("STATE_DIRECTORY", None)
os.environ["XDG_STATE_HOME"] = f"{TMP}/state"
os.mkdir(disk := f"{TMP}/disk")
sh("mount", "-t", "tmpfs", "-o", "size=100m,nr_inodes=60", "tmpfs", disk)
app = App(f"{disk}/old")
assert all(isinstance(app("put", f"slot/{n}"), int) for n in range(50))
app.close()
os.rename(f"{disk}/old", directory := f"{disk}/bookings")

sh(
    "sh",
    "-c",
    f"mkdir {disk}/other; for n in $(seq {0 if CONTROL else 99}); do true > {disk}/other/$n; done; true",
)
app = App(directory)
assert (keys := app("count", "slot/")) == 50, keys
sh("rm", "-r", f"{disk}/other")
assert until(lambda: isinstance(app("put", "slot/50"), int), 20)
app.close()

keys = App(directory)("count", "slot/")
NODES.clear()
finish(keys == 51, f"of 51 keys the program gets: {keys}")
