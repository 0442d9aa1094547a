"""The only standby of a stopped primary is promoted, and that is called off before any node has heard of it.
As history.md says, the standby is restored from a backup and follows the old primary again. It must then
confirm commits under --sync-followers 1, and a later handover to it must need no --force.

CONTROL=1 leaves the promotion out, and only restores the standby.
"""
import os
import subprocess
import time

from faults import CONTROL, promote, put, read
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
standby = Node("standby").follower(primary.addr)
assert standby.reaches(put(primary, "cargo", "ordered"), 20)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup"], check=True, capture_output=True)
time.sleep(2)
primary.stop()
standby.stop()
if not CONTROL:
    assert promote(standby)[0] == 0
    os.remove(f"{standby.dir}/primary.key")
assert standby.tool("restore", "--from", f"{TMP}/backup")[0] == 0
read(primary.start(), "cargo")
standby.start()

reply = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=15)
print(f"the standby is {standby.status()['state']}, and reads {read(standby, 'cargo')}")
print(f"the primary is {primary.status()['state']}: {primary.status().get('state_reason')}")
primary.stop()
code, said = promote(standby)
print(said)
finish(isinstance(reply, int) and code == 0, f"the commit got {reply}, and the next promote exits {code}")
