"""The witness of a running lone primary is deleted within half a second of a commit, and nothing else. The
node stops its writes, puts the file back and says to restart it. After that restart it must serve. So must
the library. CONTROL=1 deletes nothing.
"""
import os
import time
from pathlib import Path

from faults import CONTROL, put, read
from library_app import App
from rig import NODES, TMP, Node, finish, until

wrong = []
for number, pause in enumerate((0, 0.2, 0.3, 0.4, 0.7, 0.8)):
    primary = Node(f"primary{number}").init().primary()
    put(primary, "k", "v")
    time.sleep(pause)
    put(primary, "k", "v")
    (witness,) = Path(primary.state).glob("*.witness")
    if not CONTROL:
        witness.unlink()
    assert until(witness.exists, 30)
    time.sleep(1)
    primary.stop()
    if not isinstance(reply := read(primary.start(), "k", 2), list):
        wrong.append(f"{pause}: {reply[:6]}")
    primary.stop()

for commits_after in 0, 1:
    os.environ["STATE_DIRECTORY"] = state = f"{TMP}/state{commits_after}"
    app = App(directory := f"{TMP}/library{commits_after}")
    app("put", "a")
    app("put", "b")
    if not CONTROL:
        next(Path(state).rglob("*.witness")).unlink()
    if commits_after:
        app("put", "c")
    app.close()
    NODES.remove(app)
    app = App(directory)
    if app.opened != "open":
        wrong.append(f"library with {commits_after} more: {app.opened[-200:]}")
    app.close()
    NODES.remove(app)
finish(not wrong, f"wrong replies: {wrong}")
