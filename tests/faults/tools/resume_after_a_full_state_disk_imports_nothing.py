"""A file of tariffs was imported once. The tariffs are spoiled, and the file is imported again, which fails
at once since the state directory's disk is full. The operator frees room and, as docs/data.md says to do
"after any failure", repeats the command with --resume.

It must load the file, or refuse.
CONTROL=1 has the second import fail for a stopped primary instead.
"""
import json
import os
import subprocess

import faults

faults.own_mounts()

from command_rig import at, records, run, set_all
from rig import TMP, Node, finish

DISK = f"{TMP}/disk"
os.mkdir(DISK)
faults.sh("mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", DISK)
primary = Node("primary").init().primary()
with open(f"{TMP}/tariffs.jsonl", "w") as file:
    file.writelines(json.dumps({"key": f"tariff/{n:04}", "value": "good"}) + "\n" for n in range(200))
command = ["import", at(primary), f"{TMP}/tariffs.jsonl", "--state-dir", f"{DISK}/state"]
assert run(*command)[0] == 0
set_all(primary, "tariff/", 200, "bad")

primary.stop() if faults.CONTROL else subprocess.run(["cp", "/dev/zero", f"{DISK}/spare"])
assert run(*command)[0] != 0
primary.start() if faults.CONTROL else os.remove(f"{DISK}/spare")
assert primary.reaches(1, 20)

code, said = run(*command, "--resume")
left = list(records(primary, "tariff/", "tariff0").values()).count("bad")
finish(
    code != 0 or left == 0,
    f"--resume exits {code}, and {left} of 200 keys differ from the file. It said: {said}",
)
