"""`export --output /dev/stdout >> FILE` destroys what FILE held, and what is written to it afterwards is
lost.

CONTROL=1 gives `--output -` instead.
"""
import json
import os
import subprocess

from rig import BIN, TMP, Node, finish

p = Node("p").init().primary()
p.call("COMMIT", "PUT", "today", "1")
path = f"{TMP}/all.jsonl"
with open(path, "w") as file:
    file.write('{"key":"yesterday","value":"0"}\n')
with open(path, "a") as file:
    code = subprocess.run(
        [
            BIN,
            "export",
            f"127.0.0.1:{p.port}",
            "--output",
            "-" if os.environ.get("CONTROL") else "/dev/stdout",
        ],
        stdout=file,
    ).returncode
    file.write('{"key":"afterwards","value":"2"}\n')
keys = [json.loads(line)["key"] for line in open(path)]
finish(
    code != 0 or keys == ["yesterday", "today", "afterwards"], f"export exits {code}, and the file has {keys}"
)
