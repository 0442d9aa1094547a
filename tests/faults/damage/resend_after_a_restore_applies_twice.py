"""A commit with an ID and no SINCE is in a backup, which is restored onto a new disk. Its resend must get the
first answer, and that of a commit which the restore abandoned must run. CONTROL=1 leaves out the restore.
"""
import shutil
import subprocess

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish

p = Node("p").init().primary()
kept = ["COMMIT", "ID", "kept", "PUT", "k", "loaded"]
dropped = ["COMMIT", "ID", "dropped", "PUT", "later", "v"]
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
p.call(*dropped)
values = [read(p, key)[2][0] for key in ("k", "later")]
finish(second == first and values == [b"delivered", b"v"], f"it got {first}, then {second}; keys: {values}")
