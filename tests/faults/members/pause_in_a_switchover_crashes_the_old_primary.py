"""A pair's primary hands over, and is paused for a second just as it hears its successor: between two looks
at who the primary is. gdb places that pause, and changes nothing else. The member must go on.
CONTROL=1 stops there for no time.
"""
import re
import subprocess
from pathlib import Path

from command_rig import at, commit, run
from faults import CONTROL
from group_rig import Pair
from rig import BIN, TMP, finish, until

FUNCTION = "'tidemark::group::GroupMember::await_successor()'"
code = subprocess.run(
    ["gdb", "-batch", "-readnever", "-ex", f"disassemble {FUNCTION}", BIN], capture_output=True, text=True
)
looks = re.findall(r"<\+(\d+)>:\s+call.*Standby(?:7|::)primary", code.stdout)
if len(looks) < 2:
    finish(True, "it does not look twice")
pair = Pair()
old, new = pair.members
commit(old, "PUT", "cargo", 1)
steps = [
    "handle SIGPIPE nostop pass",
    f"tbreak *{FUNCTION}+{looks[-1]}",
    f"shell touch {TMP}/ready",
    "continue",
]
steps += [f"shell sleep {0 if CONTROL else 1}", "detach"]
gdb = subprocess.Popen(
    ["gdb", "-batch", "-readnever", "-p", str(old.proc.pid), *[w for step in steps for w in ("-ex", step)]]
)
assert until(Path(TMP, "ready").exists, 60) and pair.whole(60)
until(
    lambda: run("switchover", at(old), "--to", new.name)[0] == 0 or gdb.poll() is not None or old.proc.poll(),
    20,
    1,
)
gdb.wait(30)
ended = until(old.proc.poll, 5)
finish(ended is None, f"the old primary's exit status is {ended}")
