"""CSV import silently drops a record whose key and value hold only spaces, even in quotes, though spaces are
data.

CONTROL=1 gives that record a value with a letter.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

p = Node("p").init().primary()
with open(f"{TMP}/own.csv", "w") as file:
    file.write(f'key,value\n" "," {"x" if os.environ.get("CONTROL") else ""}"\nship,Aurora\n')
code = subprocess.run(
    [BIN, "import", f"127.0.0.1:{p.port}", f"{TMP}/own.csv", "--state-dir", p.state]
).returncode
records = len(p.call("RANGE", "", "")[2]) // 2
finish(code != 0 or records == 2, f"a file of 2 records imports as {records}, with exit code {code}")
