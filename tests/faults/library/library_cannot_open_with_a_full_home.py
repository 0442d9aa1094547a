"""With a full home, the library cannot open a database on another disk.

The database has no witness yet: it is new, copied here, or from release 0.2.0. The manual says that there is
no witness if the default state directory cannot be written. CONTROL=1 leaves room in the home.
"""
import os

import faults

faults.own_mounts()

from library_app import App  # noqa: E402
from rig import TMP, finish  # noqa: E402

home = faults.Disk("home", 8)
os.makedirs(f"{home.root}/.local/state/tidemark")
for name in ("STATE_DIRECTORY", "XDG_STATE_HOME"):
    os.environ.pop(name, None)
os.environ["HOME"] = home.root
if not faults.CONTROL:
    with open(f"{home.root}/filler", "wb", 0) as filler:
        try:
            while filler.write(bytes(1024)):
                pass
        except OSError:
            pass
answer = App(f"{TMP}/bookings")("put", "slot/7")
finish(answer == 2, f"the first commit: {answer}")
