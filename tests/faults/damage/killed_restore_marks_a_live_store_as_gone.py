"""`restore --from` is killed as it begins to erase the old data, and the operator starts the primary on that
data after all. Later its two headers are lost. A start as a follower must refuse it, and erase nothing.

CONTROL=1 leaves the restore out.
"""
import os
import shutil
import subprocess

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish

node = Node("primary").init().primary()
put(node, "cargo", "old")
subprocess.run([BIN, "backup", f"127.0.0.1:{node.port}", f"{TMP}/backup"], check=True, capture_output=True)
node.stop()
headers = [f"{node.dir}/header.{number}" for number in (0, 1)]
if not CONTROL:
    kill = ["strace", "-fo", "/dev/null", "-e", "inject=unlink:signal=KILL"]
    kill += [f"-P{path}" for path in headers]
    restore = [BIN, "restore", node.dir, "--state-dir", node.state, "--from", f"{TMP}/backup"]
    killed = subprocess.run(kill + restore, capture_output=True)
    assert killed.returncode < 0, killed
assert read(node.start(), "cargo")[2] == [b"old"]
for number in range(200):
    put(node, f"cargo/{number}", os.urandom(1000))
node.stop()

os.mkdir(f"{TMP}/aside")
aside = [shutil.move(path, f"{TMP}/aside") for path in [*headers, f"{node.dir}/primary.key"]]
node.follower(Node("absent").addr).stop()
print(node.tail(1))
for path in aside:
    shutil.copy(path, node.dir)
reply = read(node.primary(), "cargo/199", 3)
finish(isinstance(reply, list), f"with its headers back, a read of the last commit gives {str(reply)[:60]}")
