"""The manual's rescue for "a file was replaced" is killed part way, and run again without --force.

The backup has every commit, so the second `restore` must exit 0 wherever the first one was killed, and the
primary must then serve the last value. strace kills it at each sync, rename and removal in turn.
CONTROL=1 lets the first one finish.
"""
# Takes minutes
import itertools
import os
import shutil
import subprocess

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish, until


def rescued():
    """A stopped primary of which a header was replaced while it ran, and a backup of it."""
    node = Node("primary", f"{TMP}/machine").init().primary()
    put(node, "cargo", "old"), node.stop()
    shutil.copy(f"{node.dir}/header.0", f"{TMP}/older")
    node.start(), put(node, "manifest", os.urandom(100_000)), node.stop(), node.start()
    put(node, "cargo", "last")
    os.rename(f"{TMP}/older", f"{node.dir}/header.0")
    assert until(lambda: node.status()["state"] == "failed", 10, 0.01)
    subprocess.run([BIN, "backup", f"127.0.0.1:{node.port}", f"{TMP}/machine/rescue"], capture_output=True)
    node.stop()
    return node


wrong, points = [], 0
for call in ["fsync"] if CONTROL else ["fdatasync", "fsync", "rename", "unlink"]:
    for nth in itertools.count(1):
        shutil.rmtree(f"{TMP}/machine", ignore_errors=True)
        os.mkdir(f"{TMP}/machine")
        primary = rescued()
        options = ["--from", f"{TMP}/machine/rescue"]
        kill = ["strace", "-fo", "/dev/null", "-e", f"inject={call}:signal=KILL:when={nth}"]
        command = [BIN, "restore", primary.dir, "--state-dir", primary.state, *options]
        first = subprocess.run(command if CONTROL else kill + command, capture_output=True)
        code, said = primary.tool("restore", *options)
        value = read(primary.start(), "cargo")[-1] if code == 0 else said
        primary.kill()
        points += 1
        if value != [b"last"]:
            wrong.append(f"{call} {nth}: {value}")
        if first.returncode >= 0:
            break
print(*wrong, sep="\n")
finish(not wrong, f"the second restore fails after {len(wrong)} of {points} kills")
