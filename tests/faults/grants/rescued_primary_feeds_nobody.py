"""The manual's steps for "A file deleted under a running node" are followed as they are written: backup,
stop, restore, start. The depot must then get new commits.

CONTROL=1 adds `token confirm`.
"""
import re
import shlex
from pathlib import Path

import rig
from command_rig import at, commit, do
from faults import CONTROL
from rig import TMP, Node, finish

rig.Grants.to_repeat = True  # or the rig takes a step that the manual lacks
manual = (Path(rig.__file__).parents[2] / "docs/operations.md").read_text()
section = manual.split("## A file deleted under a running node")[1].split("\n## ")[0]
steps = re.findall(r"^(?:tidemark|systemctl) .*", section, re.M)

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
assert depot.reaches(commit(primary, "PUT", "k", "before"), 30)
names = {"NODE": at(primary), "USB": TMP, "DIR": primary.dir, "STATE": primary.state}
for step in steps + ['tidemark token confirm --address "$NODE"'] * CONTROL:
    program, *words = shlex.split(re.sub(r"\$(\w+)", lambda name: names[name[1]], step))
    if program == "tidemark":
        do(*words)
    elif words[0] == "stop":
        primary.stop()
    else:
        commit(primary.start(), "PUT", "k", "started")
fed = depot.reaches(commit(primary, "PUT", "k", "after"), 15)
finish(fed, f"the depot is fed: {fed}; the primary says {primary.status()['state_reason']!r}")
