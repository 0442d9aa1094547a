"""With --sync-followers 1 the only standby confirms 50 commits. The primary is stopped and the standby
promoted, and that is called off as history.md says: the standby is restored from a backup, and follows the
old primary again. While it catches up over a slow link, the primary is lost. `promote` without --force must
exit 6, since the standby does not have again what it confirmed.

CONTROL=1 leaves the first promotion out, and only restores the standby.
"""
import os
import subprocess
import time

from faults import CONTROL, promote, put, read
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
standby = Node("standby").follower(primary.addr)
assert standby.reaches(put(primary, "cargo/first", "aboard"), 20)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup"], check=True, capture_output=True)
time.sleep(2)
for number in range(50):
    last = put(primary, f"cargo/{number}", os.urandom(100_000))
primary.stop()
standby.stop()
if not CONTROL:
    assert promote(standby)[0] == 0
    os.remove(f"{standby.dir}/primary.key")
assert standby.tool("restore", "--from", f"{TMP}/backup")[0] == 0
read(primary.start(), "cargo/first")
standby.follower(primary.addr, "--max-rate", "100kB")
time.sleep(4)
primary.kill()
time.sleep(3)

code, said = promote(standby)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/49")[2] != [None]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
