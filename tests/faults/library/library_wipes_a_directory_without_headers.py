"""The library erases the data and the log of a directory that lacks its two headers, and opens it as new.

A program makes 100 commits and closes. Its two 153-byte headers go missing, as when a copy has brought `data`
and the log but not yet them. The program starts, with default options and a witness that knows version 101.
Opening must fail and leave the files alone, so that putting the headers back brings every key back.
CONTROL=1 does not start the program while the headers are away.
"""
import os

from library_app import App
from rig import TMP, finish

os.environ.pop("STATE_DIRECTORY", None)
os.environ["XDG_STATE_HOME"] = f"{TMP}/state"
directory, headers = f"{TMP}/bookings", ("header.0", "header.1")
app = App(directory)
last = [app("put", f"slot/{n}") for n in range(100)][-1]
app.close()
for name in headers:
    os.rename(f"{directory}/{name}", f"{TMP}/{name}")
meanwhile = "not started"
if not os.environ.get("CONTROL"):
    app = App(directory)
    meanwhile = f"{app.opened}, with {app('count', 'slot/')} keys"
    app.close()
for name in headers:
    os.rename(f"{TMP}/{name}", f"{directory}/{name}")
keys = App(directory)("count", "slot/")
finish(keys == 100, f"version {last}; without headers: {meanwhile}; with them back, of 100 keys: {keys}")
