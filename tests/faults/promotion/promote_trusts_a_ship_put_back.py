"""With --sync-followers 1 a ship alone confirms 200 commits, while the standby is cut off. The ship's machine
is put back from a backup of both directories, which it notices, and the primary is lost. `promote` without
--force must exit 6, since the ship is on an old disk and no primary has vouched for it.

The ship has no --fleet-listen, so it calls the standby. CONTROL=1 gives it one.
"""
import subprocess
import time

from faults import CONTROL, Link, copy_out, promote, put, read
from rig import BIN, TMP, Node, finish, until


def start_ship():
    own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
    fleet = ["--primary", f"{links[1].addr},{links[2].addr}", "--token-file", f"{TMP}/join.token"]
    listen = ["--fleet-listen", ship.addr] if CONTROL else []
    with open(ship.log, "ab") as log:
        ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet, *listen], stderr=log)
    assert until(ship.status, 20)


primary = Node("primary").init().primary("--sync-followers", 1)
standby, ship = Node("standby"), Node("ship")
links = [Link(primary), Link(primary), Link(standby)]
standby.follower(links[0].addr, "--source", links[0].addr)
start_ship()
first = put(primary, "cargo/first", "aboard")
assert standby.reaches(first, 10) and ship.reaches(first, 10)
time.sleep(3)
ship.stop()
put_back = copy_out(ship.dir, ship.state)
links[0].cut = True
start_ship()
for number in range(200):
    last = put(primary, f"cargo/{number}", "aboard")
primary.kill()
ship.kill()
put_back()
start_ship()
time.sleep(3)
print(*[line for line in open(ship.log) if "put back" in line], sep="", end="")

code, said = promote(standby)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
