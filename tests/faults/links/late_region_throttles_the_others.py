"""`followers` runs two regions with no `max-rate`. South is late for a reason of its own: its relay has a
pace. North then needs a delta of 20 MB, over a link of 1 MB/s that nothing else uses. That is to be held "a
little under the link's speed", so it must arrive within 50 s.

CONTROL=1 gives south's relay no pace.
"""
# Needs idle cores
import atexit
import os
import shutil
import subprocess
import time
from pathlib import Path

from command_rig import at
from thin_link import ThinLink
from faults import CONTROL
from rig import BIN, TMP, Node, finish, until

north = Node("north").init().primary()
shutil.copy(f"{TMP}/join.token", f"{TMP}/north.token")
south = Node("south").init().primary()
relay = Node("relay").follower(south.addr, *([] if CONTROL else ["--pace", "10m"]))
link = ThinLink(north, 1_000_000)
n, s = Node("n"), Node("s")
Path(TMP, "followers.toml").write_text(
    f'state-dir = "{n.state}"\ncache-mb = 128\n'
    f'[[follower]]\ndir = "{n.dir}"\nlisten = "{at(n)}"\nprimary = ["{link.addr}"]\ntoken-file ='
    f' "{TMP}/north.token"\n'
    f'[[follower]]\ndir = "{s.dir}"\nlisten = "{at(s)}"\nprimary = ["{relay.addr}"]\ntoken-file ='
    f' "{TMP}/join.token"\n'
)
followers = subprocess.Popen(
    [BIN, "followers", "--config", f"{TMP}/followers.toml"], stderr=open(n.log, "ab")
)
atexit.register(lambda: (followers.terminate(), followers.wait()))
assert n.reaches(1, 30) and s.reaches(1, 30)

link.down = True
link.drop()
for batch in range(20):
    version = north.call(
        "COMMIT", *[w for i in range(1000) for w in ("PUT", f"{batch:02}{i:03}", os.urandom(1000))]
    )
    south.call("COMMIT", "PUT", "cargo", batch)
    time.sleep(0.5)
assert until(lambda: s.status()["state"] == ("in_step" if CONTROL else "catching_up"), 30), s.status()

link.down, began, before = False, time.time(), link.carried
reached = n.reaches(version, 50)
finish(
    reached,
    f"north got {link.carried - before} bytes of 20 MB in {time.time() - began:.0f} s over a link of 1 MB/s; "
    f"its limit is {n.status().get('max_bytes_per_second')} bytes a second",
)
