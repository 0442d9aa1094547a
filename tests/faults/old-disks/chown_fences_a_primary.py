"""A stopped primary's state directory is given the owner that it has already, as a container's entry point
does at each start. No byte changes, so it must take commits again. CONTROL=1 leaves out the chown.
"""
import os
import subprocess

from faults import CONTROL, put
from rig import Node, finish, until

p = Node("p").init().primary()
put(p, "k", "v")
p.stop()
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), p.state], check=True)
p.start()
until(lambda: isinstance(p.call("VERSION", timeout=2), list), 8)
reply = p.call("VERSION", timeout=2)
finish(isinstance(reply, list) and put(p, "k", "w") > 0, f"VERSION gave {reply}")
