"""Each command runs as process 1, as in a container, for which Linux drops any signal that has no handler.
The tools wait for a node that never answers. All must end on SIGTERM, and servers with 0. CONTROL=1 runs them
as ordinary processes.
"""
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from faults import CONTROL
from rig import BIN, TMP, Node, finish, free_port, until

silent = socket.create_server(("127.0.0.1", free_port()))
address = "127.0.0.1:%d" % silent.getsockname()[1]
primary, own = Node("primary").init(), f"--state-dir {TMP}/state --listen 127.0.0.1:0"
SERVERS = [
    f"primary {primary.dir} --state-dir {primary.state} --listen 127.0.0.1:0 --fleet-listen {primary.addr}",
    f"follower {TMP}/copy {own} --primary {address} --token-file {TMP}/join.token",
    f"cluster {TMP}/cluster --followers 1",
]
TOOLS = [
    f"status {address}",
    f"backup {address} {TMP}/backup",
    f"archive {address} {TMP}/archive",
    f"export {address} {TMP}/export.jsonl",
    f"import {address} -",
    f"switchover {address}",
    f"bench commits --seconds 100 --dir {TMP}/bench",
]
parent = ["unshare", "--fork", "--kill-child", *([] if CONTROL else ["--pid", "--mount-proc"])]
running = {
    line: subprocess.Popen([*parent, BIN, *line.split()], stdin=subprocess.PIPE) for line in SERVERS + TOOLS
}
time.sleep(4)
assert not (early := [line for line, process in running.items() if process.poll() is not None]), early
for process in running.values():
    os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
until(lambda: all(process.poll() is not None for process in running.values()), 15)
codes = {line: process.poll() for line, process in running.items()}
wrong = {line.split()[0]: code for line, code in codes.items() if code is None or (code and line in SERVERS)}
for process in running.values():
    process.kill()
finish(not wrong, f"15 s after SIGTERM, these ran on or had failed: {wrong}")
