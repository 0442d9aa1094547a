"""A primary and a program on the library are killed, and their logs lose the last record, as in a copy that
was made too early. `compact` must refuse, so that the right logs still bring back every commit, and must then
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
app = App(library.dir)
put(p, "first", "v")
assert isinstance(app("put", "first"), int)
logs = [Path(max(glob.glob(f"{node.dir}/log.*"))) for node in (p, library)]
earlier = [log.read_bytes() for log in logs]
put(p, "k", "v")
assert isinstance(app("put", "k"), int)
p.kill()
app.kill()
codes = []
for node, log, shorter in zip((p, library), logs, earlier):
    copy = log.read_bytes()
    log.write_bytes(shorter)
    codes.append(3 if CONTROL else node.tool("compact")[0])
    log.write_bytes(copy)
    codes.append(node.tool("compact")[0])
reply, count = read(p.start(), "k"), App(library.dir)("count", "k")
finish(
    codes == [3, 0, 3, 0] and reply[2] == [b"v"] and count == 1,
    f"compact exits {codes}; the primary reads {reply}, and the library counts {count}",
)
