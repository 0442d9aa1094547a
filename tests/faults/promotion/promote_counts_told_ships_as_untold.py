"""A primary hangs. Its ships have no fleet address, and settle below a depot. All
are up and reachable, so `promote` must exit 0 and tell them all. CONTROL=1 has no depot.
"""
import os
import signal
import subprocess
import time

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
standby = Node("standby").follower(primary.addr)
addresses = f"{primary.addr},{standby.addr}"
if not CONTROL:
    addresses += "," + Node("depot").follower(addresses).addr
ships = [Node(f"ship{i}") for i in range(12)]
for ship in ships:
    words = [BIN, "follower", ship.dir, "--state-dir", ship.state, "--name", ship.name, "--cache-mb", "16"]
    words += ["--listen", f"127.0.0.1:{ship.port}", "--token-file", f"{TMP}/join.token"]
    words += ["--primary", addresses]
    ship.proc = subprocess.Popen(words, stderr=subprocess.DEVNULL)
version = put(primary, "k", "v")
assert all(ship.reaches(version, 20) for ship in ships)
time.sleep(3)
primary.proc.send_signal(signal.SIGSTOP)
time.sleep(4)
standby.stop()
time.sleep(int(os.environ.get("WAIT", 20)))  # while the operator fetches the key
code, said = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
print(said)
told = sum(os.path.exists(f"{ship.dir}/proofs") for ship in ships)
finish(
    code == 0 and told == len(ships),
    f"promote exited with {code}, and {told} of {len(ships)} ships have saved the jump",
)
