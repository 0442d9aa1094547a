"""`restore DIR --accept-damage`, as the library advises, says that nothing is lost and does nothing.

A service (with systemd's STATE_DIRECTORY) has its directory replaced by a backup, and rightly fails.
The operator runs the command from a shell. If that exits 0, the service must then open.
CONTROL=1 gives the shell the service's environment.
"""
import os
import subprocess

from faults import CONTROL, copy_out
from library_app import App
from rig import BIN, TMP, finish

directory = f"{TMP}/bookings"
os.environ["STATE_DIRECTORY"] = f"{TMP}/service-state"
shell = {**os.environ, "XDG_STATE_HOME": f"{TMP}/operator-state"}
if not CONTROL:
    del shell["STATE_DIRECTORY"]


def run(key):
    app = App(directory)
    app("put", key)
    app.close()
    return app.opened


run("first")
put_back = copy_out(directory)
run("second")
put_back()
assert "--accept-damage" in run("third")
done = subprocess.run(
    [BIN, "restore", directory, "--accept-damage"], env=shell, capture_output=True, text=True
)
opened = run("third")
finish(
    done.returncode != 0 or opened == "open",
    f"restore exits {done.returncode}: {done.stdout.strip()} Then the service: {opened}",
)
