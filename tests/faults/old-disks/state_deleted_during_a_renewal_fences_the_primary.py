"""A primary's state directory is deleted just after its canary was renewed, and before that was synced.

It puts its witness back, and must serve after a restart. CONTROL=1 deletes nothing.
"""
import contextlib
import os
import shutil
import time

from faults import CONTROL, read
from rig import Client, Node, finish

p = Node("p").init().primary()
client = Client(p.port)


def canaries():
    with contextlib.suppress(FileNotFoundError):
        return {each.stat().st_ctime_ns for each in os.scandir(p.state) if each.name.endswith(".seal")}


for turn in range(3):
    before, end = canaries(), time.time() + 3
    version = client("COMMIT", "PUT", "k", turn)
    while canaries() == before and time.time() < end:
        time.sleep(0.002)
time.sleep(0.005)
if not CONTROL:
    shutil.rmtree(p.state, ignore_errors=True)
time.sleep(0.2)
p.stop()
p.start()
reply = read(p, "k", 20)
finish(
    isinstance(reply, list) and reply[0] >= version,
    f"after version {version} and a restart, a read gives {reply}",
)
