"""A primary with no follower is killed, and both its headers are damaged. It must serve every acknowledged
commit again. CONTROL=1 damages one header.
"""
import time

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary()
put(p, "saved", "v")
p.stop()
read(p.start(), "saved")
version = put(p, "logged", "v")
time.sleep(1)
p.kill()
for name in ["header.0"] if CONTROL else ["header.0", "header.1"]:
    with open(f"{p.dir}/{name}", "r+b") as header:
        header.write(b"\xa5" * 100)
reply = read(p.start(), "saved")
right = isinstance(reply, list) and reply[0] == version and read(p, "logged")[2] == [b"v"]
finish(right and put(p, "next", "v") > version, f"a read gave {reply}")
