"""An archive was begun on a database of small records, and scanned documents were added later. A ship with
sound data, on a disk that is too small for the archive's newest point, is restored from it.

As with a backup of the same version, `restore` must refuse before it erases anything, and the ship must then
serve what it had. CONTROL=1 restores from such a backup.
"""
import os

import faults

faults.own_mounts()

from archive_rig import start_archiver, caught_up
from command_rig import at, run
from rig import TMP, Client, Node, finish

ARCHIVE, BACKUP = f"{TMP}/archive", f"{TMP}/backup"

primary = Node("primary").init().primary()
client = Client(primary.port)
for batch in range(100):
    words = [
        w for n in range(5000) for w in (f"box/{batch:03}/{n:04}", '{"status":"on board","port":"Leith"}' * 5)
    ]
    assert client("MSET", *words) == b"OK"
version = faults.put(primary, "k", "first")
ship = Node("ship", faults.Disk("disk", 64).root).follower(primary.addr)
assert ship.reaches(version, 60), ship.tail()
ship.stop()

archiver = start_archiver(primary, ARCHIVE, every="1s")
assert caught_up(primary, ARCHIVE)
for n in range(600):
    assert isinstance(client("COMMIT", "PUT", f"scan/{n:04}", os.urandom(100_000)), int)
faults.put(primary, "k", "second")
assert caught_up(primary, ARCHIVE)
archiver.stop()
assert run("backup", at(primary), BACKUP)[0] == 0
primary.stop()

code, said = run(
    "restore", ship.dir, "--state-dir", ship.state, "--from", BACKUP if faults.CONTROL else ARCHIVE
)
reply = faults.read(ship.start(), "k", 10)
served = reply[2][0].decode() if isinstance(reply, list) else reply
finish(
    served == ("second" if code == 0 else "first"),
    f"restore exits {code}, and the ship then answers: {served}. restore said: {said.splitlines()[-1]}",
)
