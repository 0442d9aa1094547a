"""Each system call by which a starting primary looks at its witness fails once, in turn. The next start must
serve: an error is no sign of a copy. Needs strace. CONTROL=1 lets the calls succeed.
"""
import glob
import os
import signal
import subprocess
from pathlib import Path

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish, until

node = Node("primary").init().primary()
put(node, "k", "v")
node.stop()
(witness,) = glob.glob(f"{node.state}/*.witness")
files = [word for ending in ("", ".seal", ".2.seal") for word in ("-P", witness + ending)]
own = [node.dir, "--state-dir", node.state, "--listen", f"127.0.0.1:{node.port}", "--fleet-listen", node.addr]


def start_with_failing(call, number):
    """Returns whether there was such a call."""
    effect = "delay_enter=1" if CONTROL else "error=EIO"
    trace = ["-o", f"{TMP}/trace", "-e", f"trace={call}", "-e", f"inject={call}:{effect}:when={number}"]
    node.proc = subprocess.Popen(
        ["strace", "-D", *trace, *files, BIN, "primary", *own], stderr=subprocess.DEVNULL
    )
    assert until(lambda: node.proc.poll() is not None or node.status(), 60, 0.02)
    assert node.status().get("state") != "fenced", (call, number)
    node.kill(signal.SIGKILL)
    return Path(f"{TMP}/trace").read_text().count(f"{call}(") >= number


struck = {}
for call in ("flistxattr", "fsetxattr", "fremovexattr", "statx", "newfstatat", "name_to_handle_at"):
    for number in range(1, 100):
        # So that the start has something to write.
        os.chmod(f"{node.dir}/primary.key", 0o600)
        if not start_with_failing(call, number):
            break
        struck[call] = number
reply = read(node.start(), "k")
finish(isinstance(reply, list) and len(struck) == 6, f"after {struck} failures it reads {reply}")
