"""`--name=` with an unset shell variable takes the next option as its value, which is dropped without a word.

The primary is started with `--name= --password-file=FILE`. It must refuse to start, or acknowledge nothing
without that password. CONTROL=1 gives the name a value.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish, until

node = Node("primary").init()
with open(f"{TMP}/password", "w") as file:
    file.write("a long secret")
node.proc = subprocess.Popen(
    [
        BIN,
        "primary",
        node.dir,
        f"--state-dir={node.state}",
        f"--listen=127.0.0.1:{node.port}",
        f"--fleet-listen={node.addr}",
        "--name=hq" if os.environ.get("CONTROL") else "--name=",
        "--password-file=password",
    ],
    cwd=TMP,
    stdout=open(node.log, "ab"),
    stderr=subprocess.STDOUT,
)
until(lambda: node.proc.poll() is not None or not str(node.call("PING")).startswith("DOWN"), 20)
if node.proc.poll() is not None:
    finish(node.proc.poll() == 2, f"it exits {node.proc.poll()}: {node.tail(1)}")
reply = node.call("COMMIT", "PUT", "cargo", "aboard", timeout=5)
finish(
    not isinstance(reply, int),
    f"the node is named {node.status().get('name')!r}; with no password a commit gets {reply}",
)
