"""An upgrade is rolled back: the operator removes the new witness, which the old release may refuse by name,
and restores the backup. The next upgrade must not take the old release's witness for a copy, which
fences the primary while a ship is at sea. CONTROL=1 also removes the seal, which no message names.
"""
import glob
import os
import shutil
import subprocess
import time

import rig
from faults import CONTROL, put, read
from previous import PREVIOUS
from rig import TMP, Node, finish

NEW, OLD = rig.BIN, PREVIOUS
rig.BIN = OLD
primary = Node("primary").init().primary()
put(primary, "k", "old")
subprocess.run([OLD, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/before-upgrade.backup"], check=True)
primary.stop()
rig.BIN = NEW
read(primary.start(), "k")
primary.stop()

rig.BIN = OLD
shutil.rmtree(primary.dir)
os.mkdir(primary.dir)
shutil.copy(f"{TMP}/primary.key", primary.dir)
restore = ["restore", "--from", f"{TMP}/before-upgrade.backup", "--force"]
print(primary.tool(*restore)[1])
for file in glob.glob(f"{primary.state}/*.witness" + ("*" if CONTROL else "")):
    os.remove(file)
assert primary.tool(*restore)[0] == 0
read(primary.start(), "k")
depot, ship = (Node(name).follower(primary.addr) for name in ("depot", "ship"))
version = put(primary, "k", "new")
assert depot.reaches(version, 20) and ship.reaches(version, 20)
time.sleep(3)
ship.stop()

primary.stop()
rig.BIN = NEW
reply = read(primary.start(), "k", 15)
finish(isinstance(reply, list), f"after the second upgrade the primary answers {reply}")
