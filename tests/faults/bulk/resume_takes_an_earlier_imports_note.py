"""`import --resume` after a run that could not connect takes the note of an earlier, finished import, sends
nothing and exits 0.

A tariff is imported, and a bad batch overwrites it. The same file is imported again to put it back, while the
primary is down. As data.md says for any failure, the command is repeated with --resume. It must put the
tariff back, or refuse.
CONTROL=1 has the primary up for the second import.
"""
import json
import subprocess

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish

primary, keys = Node("primary").init().primary(), [f"tariff/{n:03}" for n in range(100)]
with open(f"{TMP}/tariff.jsonl", "w") as file:
    file.writelines(json.dumps({"key": key, "value": "good"}) + "\n" for key in keys)
command = [BIN, "import", f"127.0.0.1:{primary.port}", file.name, "--state-dir", f"{TMP}/notes"]
subprocess.run(command, check=True)
for key in keys:
    put(primary, key, "bad")
if not CONTROL:
    primary.stop()
subprocess.run(command)
if not CONTROL:
    primary.start()
code = subprocess.run([*command, "--resume"]).returncode
bad = primary.call("READ", *keys)[2].count(b"bad")
finish(code == 2 or bad == 0, f"--resume exits {code}, and {bad} of 100 records are not in")
