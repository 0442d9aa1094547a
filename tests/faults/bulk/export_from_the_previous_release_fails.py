"""During an upgrade the primary runs 0.5.0 for longest. A whole export of it with the new command must work,
as an export of a range, a backup, diff and import do.

CONTROL=1 gives --start, with a key below all others.
"""
import os
import subprocess

import rig
from previous import PREVIOUS
from rig import BIN, Node, finish

rig.BIN = PREVIOUS
primary = Node("primary").init().primary()
primary.call("SET", "ship/7", "Aurora")
done = subprocess.run(
    [BIN, "export", f"127.0.0.1:{primary.port}", *(["--start", "!"] if os.environ.get("CONTROL") else [])],
    capture_output=True,
    text=True,
)
finish(done.returncode == 0 and "Aurora" in done.stdout, f"exit {done.returncode}: {done.stderr.strip()}")
