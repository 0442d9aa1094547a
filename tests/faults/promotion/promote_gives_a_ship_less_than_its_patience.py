"""A ship has no --fleet-listen, and the standby in --primary. It alone has the last commit when the primary
is lost, and its link drops out for 7 s. `promote --patience 30s` must wait for it, and fetch that commit.
CONTROL=1 leaves the dropout out.
"""
import subprocess
import threading
import time

from faults import CONTROL, Link, put, read
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
standby, ship = Node("standby").follower(primary.addr), Node("ship")
links = [Link(primary), Link(standby)]
ship.proc = subprocess.Popen(
    [
        BIN,
        "follower",
        ship.dir,
        "--state-dir",
        ship.state,
        "--name",
        "ship",
        "--listen",
        f"127.0.0.1:{ship.port}",
        "--primary",
        ",".join(link.addr for link in links),
        "--token-file",
        f"{TMP}/join.token",
    ],
    stdout=open(ship.log, "ab"),
    stderr=subprocess.STDOUT,
)
assert ship.reaches(version := put(primary, "cargo", 0), 20) and standby.reaches(version, 20)
time.sleep(4)
standby.stop()
assert ship.reaches(put(primary, "cargo", "last"), 20)
for link in links:
    link.cut = not CONTROL
    threading.Timer(7, setattr, (link, "cut", False)).start()
primary.kill()
code, said = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key", "--patience", "30s")
assert code == 0, said
finish(read(standby.primary(), "cargo")[2] == [b"last"], said)
