"""A commit with an ID is in a backup, which is restored onto a new disk. Its resend must change nothing, and
that of a commit which the restore abandoned must not get a version. CONTROL=1 leaves out the restore.
"""
import shutil
import subprocess

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish

p = Node("p").init().primary()
kept = ["COMMIT", "ID", "kept", "SINCE", 1, "PUT", "k", "loaded"]
dropped = ["COMMIT", "ID", "dropped", "SINCE", 1, "PUT", "later", "v"]
first = p.call(*kept)
put(p, "k", "delivered")
subprocess.run([BIN, "backup", f"127.0.0.1:{p.port}", f"{TMP}/backup"], check=True)
p.call(*dropped)
p.kill()
if not CONTROL:
    shutil.rmtree(p.dir)
    shutil.copytree(TMP, p.dir, ignore=lambda _, names: set(names) - {"primary.key"})
    assert p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
read(p.start(), "k")
second = p.call(*kept)
third = p.call(*dropped)
values = [read(p, key)[2][0] for key in ("k", "later")]
right = values == [b"delivered", b"v" if CONTROL else None] and isinstance(third, int) == CONTROL
finish(
    right and (second == first or "UNKNOWN" in str(second)), f"it got {first}, then {second}; keys: {values}"
)
