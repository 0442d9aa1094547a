"""A refused `promote` or `restore` converts the witness of 0.2.0, which then refuses to start on it.

The fleet runs 0.2.0. This release's `promote` is refused since the primary still runs, and its `restore` of
the primary since a follower is ahead of the backup. 0.2.0 must then serve from both directories.
CONTROL=1 runs the commands of 0.2.0.
"""
import os
import subprocess
import time

import rig
from faults import CONTROL, promote, put, read
from rig import TMP, Node, finish

NEW, OLD = rig.BIN, os.environ["TIDEMARK_PREVIOUS"]


def serves_after(node, command):
    rig.BIN = OLD if CONTROL else NEW
    code, said = command()
    assert code == 6, said
    rig.BIN = OLD
    return isinstance(read(node.start(), "k"), list)


rig.BIN = OLD
primary = Node("primary").init().primary()
heir = Node("heir").follower(primary.addr)
subprocess.run([OLD, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup"], check=True)
assert heir.reaches(put(primary, "k", "v"), 20)
time.sleep(3)

served = {heir: serves_after(heir, lambda: promote(heir, "--peers", primary.addr))}
primary.stop()
served[primary] = serves_after(
    primary, lambda: primary.tool("restore", "--from", f"{TMP}/backup", "--patience", "3s")
)
finish(all(served.values()), "; ".join(f"{n.name} serves: {s}, {n.tail(1)}" for n, s in served.items()))
