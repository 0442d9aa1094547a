"""A primary's state directory is deleted, and put back before the witness's own timer has run.

A busy machine can do that. Here signals do, since each makes the server review its files at once.
It must serve after a restart. CONTROL=1 sends none.
"""
import os
import shutil
import signal
import time

from faults import CONTROL, read
from rig import Node, finish, until

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "k", "v")
time.sleep(1.5)


def put_back():
    if not CONTROL:
        p.proc.send_signal(signal.SIGUSR1)
    return os.path.isdir(p.state) and any(name.endswith(".witness") for name in os.listdir(p.state))


shutil.rmtree(p.state, ignore_errors=True)
assert until(put_back, 30, 0.002), "the witness was not put back"
p.stop()
p.start()
reply = read(p, "k", 20)
finish(
    isinstance(reply, list) and reply[0] >= version,
    f"after version {version} and a restart, a read gives {reply}",
)
