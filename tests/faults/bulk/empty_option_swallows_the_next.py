"""`--name=` with an unset shell variable takes the next option as its value, so --sync-followers=1 is dropped
without a word.

The primary is started with `--name= --sync-followers=1` and no follower. It must refuse to start, or
acknowledge nothing.
CONTROL=1 gives the name a value.
"""
import os
import subprocess

from rig import BIN, Node, finish, until

node = Node("primary").init()
node.proc = subprocess.Popen(
    [
        BIN,
        "primary",
        node.dir,
        f"--state-dir={node.state}",
        f"--listen=127.0.0.1:{node.port}",
        f"--fleet-listen={node.addr}",
        "--name=hq" if os.environ.get("CONTROL") else "--name=",
        "--sync-followers=1",
    ],
    stdout=open(node.log, "ab"),
    stderr=subprocess.STDOUT,
)
until(lambda: node.proc.poll() is not None or node.status(), 20)
if node.proc.poll() is not None:
    finish(node.proc.poll() == 2, f"it exits {node.proc.poll()}: {node.tail(1)}")
reply = node.call("COMMIT", "PUT", "cargo", "aboard", timeout=5)
finish(
    not isinstance(reply, int),
    f"the node is named {node.status()['name']!r}; with no follower a commit gets {reply}",
)
