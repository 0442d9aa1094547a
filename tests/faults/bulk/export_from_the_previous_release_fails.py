"""During an upgrade the primary runs 0.3.0 for longest. A whole export of it with the new command must work,
as an export of a range, a backup, diff and import do. $TIDEMARK_0_3 is the 0.3.0 program.

CONTROL=1 gives --start, with a key below all others.
"""
import os
import subprocess

import rig
from rig import BIN, Node, finish

rig.BIN = os.environ["TIDEMARK_0_3"]
primary = Node("primary").init().primary()
primary.call("SET", "ship/7", "Aurora")
done = subprocess.run(
    [BIN, "export", f"127.0.0.1:{primary.port}", *(["--start", "!"] if os.environ.get("CONTROL") else [])],
    capture_output=True,
    text=True,
)
finish(done.returncode == 0 and "Aurora" in done.stdout, f"exit {done.returncode}: {done.stderr.strip()}")
