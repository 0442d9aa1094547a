"""An export to a file is running on a busy primary, and the same command is started again, as by an
overlapping timer. The second is refused, since "another command is writing" the file.

One of the two must then write the file, or the first must be able to go on with --resume.
CONTROL=1 gives the second another file.
"""
import os
import signal
import subprocess
import time

from command_rig import at, run
from faults import CONTROL, put
from rig import BIN, TMP, Client, Node, finish, until

OUTPUT = f"{TMP}/all.jsonl"

primary = Node("primary").init().primary()
client = Client(primary.port)
for batch in range(200):
    assert client("MSET", *[w for n in range(5000) for w in (f"box/{batch:03}/{n:04}", "x" * 100)]) == b"OK"

first = subprocess.Popen([BIN, "export", at(primary), "--output", OUTPUT], stderr=subprocess.PIPE, text=True)
assert until(lambda: os.path.exists(OUTPUT + ".resume"), 30, 0.001)
first.send_signal(signal.SIGSTOP)  # stands for a database that takes minutes
assert not os.path.exists(OUTPUT)
put(primary, "scans", 1)
code, said = run("export", at(primary), "--output", OUTPUT + ".other" * CONTROL)
put(primary, "scans", 2)
time.sleep(7)  # past the brief pin with which each export begins
first.send_signal(signal.SIGCONT)
first_said = first.communicate()[1].strip().splitlines()[-1]
resumed = None if os.path.exists(OUTPUT) else run("export", at(primary), "--output", OUTPUT, "--resume")[0]
finish(
    os.path.exists(OUTPUT),
    f"the second export exits {code}, the first {first.returncode}, and --resume {resumed}. The first said:"
    f" {first_said}",
)
