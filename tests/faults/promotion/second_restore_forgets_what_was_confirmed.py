"""With --sync-followers 1 a depot alone confirms 50 commits while the standby is cut off. The depot is
stopped, `tidemark restore` is run on it in place, and then again with an older backup. It begins to catch up
over a slow link, and the primary is lost. `promote` without --force must exit 6, since the depot does not
have again what it confirmed.

CONTROL=1 leaves the first restore out.
"""
import os
import subprocess
import time

from faults import CONTROL, Link, promote, put, read
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
link = Link(primary)
standby = Node("standby").follower(link.addr, "--source", link.addr)
depot = Node("depot").follower(primary.addr)
first = put(primary, "cargo/first", "aboard")
assert standby.reaches(first, 10) and depot.reaches(first, 10)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup"], check=True, capture_output=True)
time.sleep(3)
link.cut = True
for number in range(50):
    last = put(primary, f"cargo/{number}", os.urandom(100_000))
depot.stop()
if not CONTROL:
    assert depot.tool("restore")[0] == 0
assert depot.tool("restore", "--from", f"{TMP}/backup")[0] == 0
depot.follower(primary.addr, "--max-rate", "100kB")
time.sleep(4)
primary.kill()
time.sleep(3)

code, said = promote(standby)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/49")[2] != [None]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
