"""A refused `restore` of a moved directory takes its witness along without noting that, so the next move
loses it.

A stopped primary's directory is moved aside. A `restore` from an older backup is refused there, "Nothing was
restored". The directory is moved back. The primary must start and serve. VERIFY=1 runs `verify` in place of
the restore.
CONTROL=1 runs nothing between the two moves.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

node = Node("primary").init().primary()
node.call("COMMIT", "PUT", "first", "1")
subprocess.run([BIN, "backup", f"127.0.0.1:{node.port}", f"{TMP}/backup"], check=True, capture_output=True)
node.call("COMMIT", "PUT", "cargo", "aboard")
node.stop()
home, node.dir = node.dir, f"{TMP}/aside"
os.rename(home, node.dir)
if not os.environ.get("CONTROL"):
    print(
        *(
            node.tool("verify")
            if os.environ.get("VERIFY")
            else node.tool("restore", "--from", f"{TMP}/backup")
        )
    )
os.rename(node.dir, home)
node.dir = home
read = node.start().call("READ", "cargo")
finish(isinstance(read, list), f"the primary is {node.status()['state']}, and a read gets {read}")
