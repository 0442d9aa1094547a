"""diff's file must put back only the keys of its range. The range here is open at its start, and is given as
a script gives it with an empty variable: --start="$START" --end="$END".

CONTROL=1 writes the same two options with a space instead of the equals sign.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
address = f"127.0.0.1:{primary.port}"


def run(*words):
    return subprocess.run([BIN, *words], cwd=TMP).returncode


primary.call("MSET", "berth/1", "good", "ship/0", "in port")
assert run("backup", address, "freight.backup") == 0
primary.call("SET", "berth/1", "bad batch")
for n in range(200):
    assert isinstance(primary.call("COMMIT", "PUT", f"ship/{n}", "at sea"), int)

bounds = ["--start", "", "--end", "berth0"] if os.environ.get("CONTROL") else ["--start=", "--end=berth0"]
codes = [run("diff", address, "freight.backup", *bounds, "--output", "undo.jsonl")]
if codes == [0]:
    codes.append(run("import", address, "undo.jsonl", "--state-dir", TMP))
kept = primary.call("RANGE", "ship/", "ship0", "LIMIT", 2000)[2].count(b"at sea")
finish(kept == 200, f"exits {codes}; {200 - kept} of 200 acknowledged commits beyond --end were undone")
