"""A primary and a program on the library are killed, and their logs are emptied, as logrotate's copytruncate
does. `compact` must refuse, so that putting the copies back still brings back every commit, and must then
run. CONTROL=1 leaves out the first `compact`.
"""
import glob
import os
from pathlib import Path

from faults import CONTROL, put, read
from library_app import App
from rig import Node, finish

p, library = Node("p").init().primary(), Node("library")
os.environ["STATE_DIRECTORY"] = library.state
put(p, "k", "v")
p.kill()
app = App(library.dir)
assert isinstance(app("put", "k"), int)
app.kill()
codes = []
for node in (p, library):
    log = Path(max(glob.glob(f"{node.dir}/log.*")))
    copy = log.read_bytes()
    log.write_bytes(b"")
    codes.append(3 if CONTROL else node.tool("compact")[0])
    log.write_bytes(copy)
    codes.append(node.tool("compact")[0])
reply, count = read(p.start(), "k"), App(library.dir)("count", "k")
finish(
    codes == [3, 0, 3, 0] and reply[2] == [b"v"] and count == 1,
    f"compact exits {codes}; the primary reads {reply}, and the library counts {count}",
)
