"""On a file system that takes no extended attributes, a running primary's directories are copied just before
its last commit and a kill, and are then written back over the same files. It must not serve without that
commit. CONTROL=1 runs chown instead, after which it must serve.
"""
import os
import time

from faults import CONTROL, put, read, sh
from rig import BIN, TMP, Node, finish

primary = Node("primary").init()
no_attributes = ["-e", "trace=flistxattr", "-e", "inject=flistxattr:error=EOPNOTSUPP"]
primary.program = ["strace", "-D", "-f", "-o", "/dev/null", *no_attributes, BIN]
primary.primary()
put(primary, "k", "old")
time.sleep(1.2)
os.mkdir(f"{TMP}/backup")
sh("cp", "-a", primary.dir, primary.state, f"{TMP}/backup")
put(primary, "k", "acknowledged")
primary.kill()
if CONTROL:
    sh("chown", "-R", os.getuid(), primary.dir, primary.state)
else:
    sh("cp", "-a", f"{TMP}/backup/.", TMP)
reply = read(primary.start(), "k", 60 if CONTROL else 4)
finish(
    reply[2] == [b"acknowledged"] if isinstance(reply, list) else not CONTROL, f"it reads {str(reply)[:90]}"
)
