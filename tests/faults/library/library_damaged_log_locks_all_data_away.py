"""One bad sector in the log of a library database locks all its data away.

A program makes 500 commits and closes the database, which saves them. It opens it again, makes 100 more, and
is killed. One sector among those is zeroed. The 500 saved keys should be within reach, at least after
`restore --accept-damage`.
CONTROL=1 leaves the sector alone.
"""
import glob
import os

from library_app import App
from rig import Node, finish

place = Node("bookings")
app = App(place.dir)
assert all(isinstance(app("put", f"saved/{n}"), int) for n in range(500))
app.close()
app = App(place.dir)
assert all(isinstance(app("put", f"logged/{n}"), int) for n in range(100))
app.kill()
if not os.environ.get("CONTROL"):
    with open(max(glob.glob(f"{place.dir}/log.*")), "r+b") as log:
        log.seek(log.read().index(b"logged/50") // 512 * 512)
        log.write(bytes(512))


def count():
    app = App(place.dir)
    keys = app("count", "saved/")
    app.close()
    return keys


if (keys := count()) != 500:
    print("restore --accept-damage:", place.tool("restore", "--accept-damage", "--force"))
    keys = count()
finish(keys == 500, f"saved keys on reopening: {keys}")
