"""A new ship has had no link yet, and so has no data. The first byte of each of its few files rots. It must
start and fetch the database by itself. CONTROL=1 leaves them sound.
"""
import time
from pathlib import Path

from command_rig import commit, nowhere
from rot import flip
from faults import CONTROL
from rig import Node, finish

primary, ship = Node("primary").init().primary(), Node("ship").follower(nowhere())
version = commit(primary, "PUT", "cargo", 1)
time.sleep(2)
ship.stop()
files = [path for path in Path(ship.dir).iterdir() if path.is_file() and path.stat().st_size]
for path in [] if CONTROL else files:
    flip(path, 0)
serves = ship.follower(primary.addr).reaches(version, 20)
finish(serves, f"of {[path.name for path in files]}; exit {ship.proc.poll()}: {ship.tail(1)[-120:]}")
