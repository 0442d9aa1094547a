"""With --sync-followers 1, a ship with no --fleet-listen confirms commits for the old primary while `promote`
runs, which notices and exits 6. The same command is given again, still without --force, and the ship calls
it. It must exit 6 again, since the ship still alone has those commits.

CONTROL=1 gives the ship a --fleet-listen before the second try.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from faults import CONTROL, Link, promote, put, read
from rig import BIN, TMP, Node, finish, until


def start_ship(*options):
    own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
    fleet = ["--primary", f"{to_old.addr},{to_standby.addr}", "--token-file", f"{TMP}/join.token"]
    with open(ship.log, "ab") as log:
        ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet, *options], stderr=log)
    assert until(ship.status, 20)


old = Node("old").init().primary("--sync-followers", 1)
standby, ship, nobody = Node("standby"), Node("ship"), Node("nobody")
ashore, to_old, to_standby = Link(old), Link(old), Link(nobody)
standby.follower(ashore.addr, "--advertise", to_standby.addr)
start_ship()
version = put(old, "cargo", "aboard")
assert standby.reaches(version, 20) and ship.reaches(version, 20)
time.sleep(3)

ashore.cut = to_old.cut = True
time.sleep(3)
standby.stop()
to_standby.node = standby
promotion = ThreadPoolExecutor().submit(promote, standby)
assert until(lambda: "being promoted" in ship.tail(), 5)
to_standby.node, to_old.cut = nobody, False
for number in range(20):
    last = put(old, f"cargo/{number}", "aboard")
old.kill()
time.sleep(3)
to_standby.node = standby
code, said = promotion.result()
print(f"promote exits {code}: {said}")
assert code == 6 and "has run again" in said

if CONTROL:
    ship.stop()
    start_ship("--fleet-listen", ship.addr)
code, said = promote(standby, *["--peers", ship.addr] * CONTROL)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/19")[2] == [b"aboard"]
finish(code == 6 or kept, f"the second try exits {code}, and acknowledged version {last} is kept: {kept}")
