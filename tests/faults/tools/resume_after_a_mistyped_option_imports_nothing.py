"""A file is imported, and its keys later change. A second import of it fails for a mistyped option, before it
has sent anything. Its `--resume` must import the records, or refuse. With CLOCK=1 it fails since the primary
is down, after the clock was set back an hour, for which the notes' file times are moved ahead.
CONTROL=1 leaves out that setting back.
"""
import json
import os
import time
from pathlib import Path

from command_rig import at, commit, do, run
from faults import CONTROL, read
from rig import TMP, Node, finish

typo = not os.environ.get("CLOCK") and not CONTROL
primary, keys = Node("primary").init().primary(), [f"tariff/{n:03}" for n in range(200)]
Path(TMP, "in.jsonl").write_text("".join(json.dumps({"key": key, "value": "good"}) + "\n" for key in keys))
words = ["import", at(primary), f"{TMP}/in.jsonl", "--state-dir", f"{TMP}/notes", "--timeout", "5s"]
read(primary, "k"), do(*words)
if not CONTROL and not typo:
    for note in Path(TMP, "notes/imports").iterdir():
        os.utime(note, (time.time() + 3600,) * 2)
commit(primary, *[word for key in keys for word in ("PUT", key, "bad")])
primary.stop()
assert run(*words, *["--sort-mbb", 64] * bool(typo))[0] != 0
read(primary.start(), "k")
code, said = run(*words, "--resume")
wrong = primary.call("READ", *keys)[2].count(b"bad")
finish(code != 0 or not wrong, f"exit {code}, and {wrong} of 200 keys differ from the file: {said}")
