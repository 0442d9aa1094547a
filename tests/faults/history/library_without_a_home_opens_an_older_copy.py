"""A program with default options runs with a read-only home, as a service or a container does. After 50
commits an older copy of its directory, with 10, is put back. Either the constructor throws then, or it has
refused to run without a witness.
CONTROL=1 has a home that can be written.
"""
import os

from faults import CONTROL, copy_out, own_mounts, sh

own_mounts()
from library_app import App
from rig import TMP, finish

App.log = ""  # finish() shows the log of each process

for name in ("STATE_DIRECTORY", "XDG_STATE_HOME"):
    os.environ.pop(name, None)
os.mkdir(home := f"{TMP}/home")
sh("mount", "-t", "tmpfs", "-o", "rw" if CONTROL else "ro", "none", home)
os.environ["HOME"], directory = home, f"{TMP}/bookings"


def book(numbers):
    app = App(directory)
    if app.opened != "open":
        finish(not CONTROL, f"it does not run so: {app.opened}")
    assert all(isinstance(app("put", f"slot/{n}"), int) for n in numbers)
    app.close()


book(range(10))
put_back = copy_out(directory)
book(range(10, 50))
put_back()
app = App(directory)
count = app("count", "slot/")
app.kill(), sh("umount", home)
finish(app.opened != "open", f"of 50 acknowledged keys: {count}")
