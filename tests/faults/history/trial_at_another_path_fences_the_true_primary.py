"""A copy of a primary's data is restored for a trial, at another path and with another state directory. It
runs in a sandbox that hides the true primary's folder, and shares /var/tmp. The true primary runs meanwhile,
and must serve after a plain restart. CONTROL=1 hides nothing.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
os.mkdir("/srv/live")
primary, trial = Node("primary", "/srv/live").init().primary(), Node("trial")
put(primary, "k", "v")
primary.stop()
shutil.copytree(primary.dir, trial.dir)
read(primary.start(), "k", 60)
if not CONTROL:
    trial.program = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs none /srv/live && exec "$@"', "sh", BIN]
code, said = trial.tool("restore", "--patience", "1s", "--fleet-listen", trial.addr)
assert code == 0, said
put(primary, "k", "later")
primary.stop()
reply = read(primary.start(), "k", 60 if CONTROL else 10)
finish(isinstance(reply, list), f"the true primary reads {str(reply)[:120]}")
