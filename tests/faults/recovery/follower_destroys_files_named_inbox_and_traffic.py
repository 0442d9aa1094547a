"""A follower is started, by mistake, in a folder that has a person's files `inbox` and `traffic`. It must
refuse the folder or leave them alone.
CONTROL=1 names them `fleet` and `followers`.
"""
import os
from pathlib import Path

from command_rig import commit
from faults import CONTROL
from rig import Node, finish, until

primary, ship = Node("primary").init().primary(), Node("ship")
version = commit(primary, "PUT", "cargo", 1)
os.mkdir(ship.dir)
files = [Path(ship.dir, name) for name in (("fleet", "followers") if CONTROL else ("inbox", "traffic"))]
for file in files:
    file.write_bytes(b"a year of mail")
ship.follower(primary.addr)
until(lambda: ship.proc.poll() is not None or ship.reaches(version, 1), 20)
code = ship.stop()
gone = [file.name for file in files if not file.exists() or file.read_bytes() != b"a year of mail"]
finish(not gone, f"it exits {code}, and has destroyed {gone}")
