"""An import of unordered keys says nothing to the primary while it reads and sorts. If that takes longer than
--idle-timeout (3 s here, an hour by default), the import must still finish, at the latest with --resume.

The input arrives steadily, over 5 s. CONTROL=1 adds --no-sort.
"""
import os
import random
import subprocess
import time

from rig import BIN, TMP, Node, finish

KEYS = 100_000
primary = Node("primary").init().primary("--idle-timeout", "3s")
order = random.Random(1).sample(range(KEYS), KEYS)
lines = [b'{"key":"ship/%06d","value":"%s"}\n' % (n, b"." * 70) for n in order]
options = ["--no-sort"] if os.environ.get("CONTROL") else []
for attempt in range(1, 4):
    command = subprocess.Popen(
        [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", TMP, "--resume", *options],
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    for start in range(0, KEYS, 2000):
        command.stdin.write(b"".join(lines[start : start + 2000]))
        time.sleep(0.1)
    said = command.communicate()[1].decode().strip().splitlines()[-1]
    if command.returncode == 0:
        break
stored = len(primary.call("RANGE", "", "", "LIMIT", 70_000)[2]) // 2
finish(
    command.returncode == 0,
    f"try {attempt}: exit {command.returncode}, "
    + (said if command.returncode == 0 else f"{stored} of {KEYS} records are in; {said}"),
)
