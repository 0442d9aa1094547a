"""A primary of 0.2.0 is upgraded, and its first start is killed as it makes its first seal. Nothing
was copied, so the next start must serve.

Needs strace, which sends the SIGKILL at the seal's sync.
CONTROL=1 makes the database with the new build.
"""
import glob
import os
import subprocess

from faults import CONTROL, put, read
from rig import BIN, Node, finish
from stored import stored_by

p = Node("p")
if CONTROL:
    put(p.init().primary(), "cargo", "aboard")
    p.stop()
else:
    stored_by("0.2.0", p)

(witness,) = glob.glob(f"{p.state}/*.witness")
kill = ["strace", "-f", "-o", os.devnull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:signal=KILL"]
seals = ["-P", f"{witness}.seal", "-P", f"{witness}.2.seal"]
own = ["--state-dir", p.state, "--listen", f"127.0.0.1:{p.port}", "--fleet-listen", p.addr]
killed = subprocess.run([*kill, *seals, "timeout", "10", BIN, "primary", p.dir, *own], capture_output=True)
assert killed.returncode in (-9, 137), killed
reply = read(p.primary(), "cargo", 6)
finish(isinstance(reply, list), f"after the crash a read gives {reply}")
