"""A ship loses its slow link in the middle of a delta that carries a secret. The secret is deleted, and the
ship is brought to that version by a delta file. It is then stopped and compacted, as docs/security.md says.

No file in its two directories may hold the secret: "a half-received transfer is dropped".
CONTROL=1 takes the link away before the delta begins.
"""
import os
import time
from pathlib import Path

from command_rig import at, run
from faults import CONTROL, Link, put
from rig import TMP, Node, finish, until

SECRET = os.urandom(2000)


def holders():
    files = [path for root in (ship.dir, ship.state) for path in Path(root).rglob("*")]
    try:
        return sorted(path.name for path in files if path.is_file() and SECRET[500:564] in path.read_bytes())
    except FileNotFoundError:
        return []


primary = Node("primary").init().primary()
link = Link(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr, "--max-rate", "50kB")
assert ship.reaches(put(primary, "k", "v"), 20)
ship.stop()
put(primary, "crew/passport", SECRET)
for n in range(30):
    put(primary, f"scan/{n}", os.urandom(100_000))

primary.stop()  # so that it has no steps to send
primary.start()
link.cut = CONTROL
ship.start()
assert CONTROL or until(holders, 80, 0.2)
link.cut = True
time.sleep(3)
deleted = primary.call("COMMIT", "DEL", "crew/passport")
assert run("delta", "ticket", at(ship), f"{TMP}/ticket")[0] == 0
assert run("delta", "make", at(primary), f"{TMP}/ticket", f"{TMP}/delta")[0] == 0
assert run("delta", "apply", at(ship), f"{TMP}/delta")[0] == 0
assert ship.reaches(deleted, 20) and ship.call("READ", "crew/passport")[2] == [None]
time.sleep(3)
ship.stop()

code = run("compact", ship.dir, "--state-dir", ship.state)[0]
finish(
    code == 0 and not holders(), f"compact exits {code}, and the deleted value is in these files: {holders()}"
)
