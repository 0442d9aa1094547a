"""A primary that was restored a moment ago defines a slice, is backed up, and widens the slice. It is
restored from that backup, and the operator confirms its tokens. No disk or clock was rolled back, so the
ship's call with the wider slice must not stop the feed of the whole fleet. CONTROL=1 leaves out the first
restore.
"""
import os
import shutil

from command_rig import at, commit, do, value
from faults import CONTROL, read
from pair_rig import back_up, restore, wipe
from rig import TMP, Node, finish, until
from ship_rig import follow, issue, set_slice


def restore_from(backup):
    primary.stop()
    os.makedirs(primary.dir, exist_ok=True), shutil.copy(f"{TMP}/primary.key", primary.dir)
    restore(primary, "--from", backup, "--force", "--patience", "1s")
    read(primary.start(), "a/1", 30)
    do("token", "confirm", "--address", at(primary))


primary = Node("primary").init().primary()
commit(primary, "PUT", "a/1", "old", "PUT", "b/1", "old")
CONTROL or restore_from(back_up(primary))
set_slice(primary, "aurora", "a/")
token, backup = issue(primary, "aurora", "aurora"), back_up(primary)
set_slice(primary, "aurora", "a/", "b/")
ship = follow(Node("ship"), primary.addr, token)
assert until(lambda: value(ship, "b/1") == b"old", 30)
ship.stop(), primary.stop(), wipe(primary)
restore_from(backup)
depot = Node("depot").follower(primary.addr)
assert depot.reaches(commit(primary, "PUT", "a/1", "new"), 60)

ship.start()
assert until(lambda: value(ship, "a/1") == b"new" or primary.status()["tokens_held"], 60)
held = until(lambda: primary.status()["tokens_held"], 5)
until(lambda: depot.status()["state"] == "offline", 10 * held)
finish(not held, f"the tokens are held: {held}; another follower is {depot.status()['state']}")
