"""An unreadable block in the unused end of the log file fences a primary for good, though nothing is missing.

The primary takes 10 commits, which its follower gets, and stops cleanly, so that its checkpoint has them all.
One block of its log file, 32 KiB past the last record, then gives EIO when read (bad_sector_fs.c, beside this
script). It is started with the follower running. It should serve once the follower has answered.
CONTROL=1 fills that block with noise instead. Needs root, gcc and libfuse3.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import glob
import subprocess

from rig import NODES, TMP, Node, finish, until

source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "bad_sector_fs.c")
subprocess.run(f"gcc -O -o {TMP}/fs {source} $(pkg-config --cflags --libs fuse3)", shell=True, check=True)
real, disk, fault = f"{TMP}/real", f"{TMP}/disk", f"{TMP}/fault"
os.mkdir(real), os.mkdir(disk)
fs = subprocess.Popen([f"{TMP}/fs", real, fault, disk])
atexit.register(lambda: ([n.kill() for n in NODES], subprocess.run(["umount", "-l", disk]), fs.kill()))
assert until(lambda: os.path.ismount(disk), 10)

p = Node("p", disk)
p.state = f"{TMP}/p.state"
p.init().primary()
f = Node("f").follower(p.addr)
for i in range(10):
    last = p.call("COMMIT", "PUT", f"k{i}", "v")
assert f.reaches(last, 20)
assert p.stop() == 0

log = max(glob.glob(f"{real}/p/log.*"))
content = open(log, "rb").read()
block = len(content.rstrip(b"\0")) // 4096 * 4096 + 32768
assert content[block : block + 4096] == bytes(4096)
if os.environ.get("CONTROL"):
    with open(log, "r+b") as file:
        file.seek(block)
        file.write(os.urandom(4096))
else:
    with open(fault, "w") as file:
        file.write(f"{os.path.basename(log)} {block}")

serves = p.start().reaches(last, 30)
print(p.call("VERSION"))
finish(
    bool(serves),
    (
        "the primary serves"
        if serves
        else (
            f"after 30 s the primary is {p.status().get('state')}, though it has all {last} versions and its"
            " follower has no more"
        )
    ),
)
