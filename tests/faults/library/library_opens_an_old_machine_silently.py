"""The library sees that its witness was put back from a backup, and yet opens the older copy without a word.

A program makes 10 commits. Its directory and its state directory are backed up, as a backup of the home does.
It makes 40 more, and both are copied back. Without `accept_loss` the constructor must throw.
CONTROL=1 copies only the database's directory back.
"""
import os

from faults import CONTROL, copy_out
from library_app import App
from rig import TMP, finish

os.environ.pop("STATE_DIRECTORY", None)
state = os.environ["XDG_STATE_HOME"] = f"{TMP}/state"
directory = f"{TMP}/bookings"


def run(numbers):
    app = App(directory)
    for n in numbers:
        app("put", f"slot/{n}")
    app.close()


run(range(10))
put_back = copy_out(directory) if CONTROL else copy_out(directory, state)
run(range(10, 50))
put_back()
app = App(directory)
finish(app.opened != "open", f"of 50 acknowledged keys: {app('count', 'slot/')}")
