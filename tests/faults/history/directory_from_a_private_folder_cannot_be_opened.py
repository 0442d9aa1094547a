"""A stopped follower and a stopped primary are moved out of one user's private folder and given to another
user, who has a state directory of their own. The follower must serve, and the primary must do so after the
manual's `restore`. CONTROL=1 lets the new user enter the old folder.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, TMP, Node, finish

for folder in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", folder)
os.mkdir(home := "/srv/home", 0o755 if CONTROL else 0o700)
os.mkdir(place := "/srv/service")
primary = Node("primary", home).init().primary()
ship = Node("ship", home).follower(primary.addr)
assert ship.reaches(put(primary, "k", "v"), 60)
ship.stop(), primary.stop()

sh("mv", primary.dir, ship.dir, place)
program, token = shutil.copy(BIN, "/srv"), shutil.copy(f"{TMP}/join.token", place)
sh("chown", "-R", "12345:12345", place)
primary, ship = Node("primary", place), Node("ship", place)
primary.program = ship.program = ["setpriv", "--reuid=12345", "--regid=12345", "--clear-groups", program]
code, said = primary.tool("restore", "--patience", "1s")
primary.primary()
ship.args = ["follower", "--primary", primary.addr, "--token-file", token]
ship.start()
replies = [read(node, "k", 60 if node.proc.poll() is None else 0) for node in (primary, ship)]
finish(
    all(isinstance(reply, list) for reply in replies),
    f"restore exits {code} ({said[:90]}); the primary and the ship read {replies}",
)
