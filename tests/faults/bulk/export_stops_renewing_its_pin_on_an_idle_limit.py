"""An export that is being read steadily must keep its version until it ends. Here it takes 20 s, with --pin
12s, from a node with --idle-timeout 2s. With the default --pin, the same holds for any idle limit under 30 s
and an export of over 2 min.

CONTROL=1 leaves the idle limit at its default.
"""
import os
import subprocess
import time

from rig import BIN, Client, Node, finish

KEYS = 1_000_000
primary = Node("primary").init().primary(*([] if os.environ.get("CONTROL") else ["--idle-timeout", "2s"]))
client = Client(primary.port)
for start in range(0, KEYS, 10_000):
    client("MSET", *[word for n in range(start, start + 10_000) for word in (b"ship/%06d" % n, b"1")])
export = subprocess.Popen(
    [BIN, "export", f"127.0.0.1:{primary.port}", "--pin", "12s"],
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
)
lines = 0
while block := export.stdout.read(170_000):
    lines += block.count(b"\n")
    time.sleep(0.1)
said = export.stderr.read().decode().strip().splitlines()[-1]
finish(export.wait() == 0 and lines == KEYS, f"exit {export.returncode}, {lines} of {KEYS} records; {said}")
