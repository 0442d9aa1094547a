"""After a kill and one bad byte run in its last log record, the library opens without that commit and reuses
its version.

A program makes 100 commits and is killed, with no power loss. Sixteen bytes of the last record are
overwritten. Opening must fail, or else keep the commit, or at least not give its version to another.
CONTROL=1 leaves the log alone.
"""
import glob
import os

from library_app import App
from rig import TMP, Err, finish

directory = f"{TMP}/bookings"
app = App(directory)
last = [app("put", f"slot/{n}") for n in range(100)][-1]
app.kill()
if not os.environ.get("CONTROL"):
    with open(max(glob.glob(f"{directory}/log.*")), "r+b") as log:
        log.seek(log.read().index(b"slot/99") + 32)
        log.write(os.urandom(16))
app = App(directory)
keys, new = app("count", "slot/"), app("put", "other")
finish(
    isinstance(new, Err) or new > last,
    f"version {last} was acknowledged; on reopening {keys} of 100 keys, and the next commit gets {new}",
)
