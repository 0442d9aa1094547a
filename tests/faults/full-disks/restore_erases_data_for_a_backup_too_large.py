"""`restore --from` erases a node's data for a backup that cannot fit its disk, and only then exits 4.

A follower with 30 MB of data is on a disk of 64 MB. A backup of 90 MB must be refused, and the follower must
then serve what it had. Backups that fit only in place of the old data, or only once compressed, must be
taken. CONTROL=1 leaves out the one that is too large.
"""
import os
import subprocess

import faults

faults.own_mounts()

from rig import BIN, TMP, Node, finish  # noqa: E402


def backup(name, megabytes, make):
    primary.call("COMMIT", "DELRANGE", "v", "w")
    for i in range(megabytes):
        faults.put(primary, f"v{i}", make(1 << 20))
    version = faults.put(primary, "k", name)
    subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/{name}"], check=True)
    return version


def restore(name):
    code, said = ship.tool("restore", "--from", f"{TMP}/{name}")
    print(said)
    reply = faults.read(ship.start(), "k", 3)
    ship.stop()
    return code, reply[2][0].decode() if isinstance(reply, list) else reply


primary = Node("primary").init().primary()
ship = Node("ship", faults.Disk("disk", 64).root).follower(primary.addr)
assert ship.reaches(backup("first", 30, os.urandom), 60), ship.tail()
ship.stop()
backup("large", 90, os.urandom)
backup("in-place", 40, os.urandom)
backup("compressible", 120, bytes)
primary.stop()

wanted = {"large": (4, "first"), "in-place": (0, "in-place"), "compressible": (0, "compressible")}
if faults.CONTROL:
    del wanted["large"]
got = {name: restore(name) for name in wanted}
finish(got == wanted, f"each backup's exit code, and what was served after it: {got}")
