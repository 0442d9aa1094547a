"""A running primary's directories are copied just before its last commit and a kill, and are
then put back with `rsync -a`. It must not serve without that commit, nor give its version out again.

CONTROL=1 puts them back with `cp -a`.
"""
import os
import shutil
import time
from pathlib import Path

from faults import CONTROL, put, read, sh
from rig import TMP, Node, finish


def rsync(source, target):
    """As `rsync -a` does: skips a file with the same size and time, and renames a new one over any other."""
    for file in filter(Path.is_file, Path(source).rglob("*")):
        to = target / file.relative_to(source)
        if not to.exists() or (to.stat().st_size, to.stat().st_mtime) != (
            file.stat().st_size,
            file.stat().st_mtime,
        ):
            shutil.copyfile(file, f"{to}.new")
            os.replace(f"{to}.new", to)


p = Node("p").init().primary()
put(p, "k", "old")
time.sleep(1.2)
os.mkdir(f"{TMP}/backup")
sh("cp", "-a", p.dir, p.state, f"{TMP}/backup")
time.sleep(3)
last = put(p, "k", "acknowledged")
p.kill()
if CONTROL:
    sh("cp", "-a", f"{TMP}/backup/.", TMP)
else:
    rsync(f"{TMP}/backup", Path(TMP))
reply = read(p.start(), "k", 4)
whole = isinstance(reply, list) and reply[2] == [b"acknowledged"]
fenced = str(reply).startswith("FENCED")
finish(whole or fenced, f"version {last} was acknowledged, and it reads {str(reply)[:90]}")
