"""A copy of a primary's data is restored for a trial at another path, in a sandbox that hides the true
primary's folder and shares those above it. The true primary is stopped meanwhile, or idle, or busy and then
moved. Its directory gets a chmod, as from an entry point. It must serve. CONTROL=1 hides nothing.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
wrong = []
for how in "stopped", "idle", "busy":
    os.makedirs(live := f"/srv/{how}/live")
    os.mkdir(beside := f"/srv/{how}/trial")
    primary, trial = Node(how, live).init().primary(), Node(f"{how}-trial", beside)
    put(primary, "k", "v")
    primary.stop()
    shutil.copytree(primary.dir, trial.dir)
    if how != "stopped":
        read(primary.start(), "k", 60)
    if not CONTROL:
        trial.program = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs none {live} && exec "$@"', "sh", BIN]
    code, said = trial.tool("restore", "--patience", "1s", "--fleet-listen", trial.addr)
    assert code == 0, said
    if how == "busy":
        put(primary, "k", "later")
    if how != "stopped":
        primary.stop()
    if how == "busy":
        os.rename(live, f"{live}.moved")
        primary = Node(how, f"{live}.moved")
    os.chmod(primary.dir, 0o700)
    if not isinstance(reply := read(primary.primary(), "k", 20), list):
        wrong.append(f"{how}: {reply}")
    primary.stop()
finish(not wrong, f"wrong replies: {wrong}")
