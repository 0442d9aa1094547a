"""`export --output /dev/fd/N` exits 0 and writes the records into its own connection to the node, if the
caller's descriptor N did not reach it, as under sudo.

With no descriptor above 2 passed on, every such export must fail.
CONTROL=1 names only descriptors that the command does not use itself.
"""
import subprocess

from faults import CONTROL, put
from rig import BIN, Node, finish

primary = Node("primary").init().primary()
put(primary, "ship/7", "Aurora")
command = [BIN, "export", f"127.0.0.1:{primary.port}", "--output"]
numbers = range(60, 64) if CONTROL else range(3, 10)
passed = [n for n in numbers if subprocess.run([*command, f"/dev/fd/{n}"]).returncode == 0]
finish(not passed, f"export exits 0 for the descriptors {passed}, which it was never given")
