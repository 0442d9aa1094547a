"""A follower whose disk fills as its transfer is interrupted tries no newer version until it is restarted.

A ship has staged 20 MB of a load when its link hangs, another program takes the rest of its disk, and the
primary restarts. All data is then deleted on the primary, and small commits go on. The ship must move to the
empty version, which frees its disk. CONTROL=1 fills the disk in the same way, but leaves the link alone.
"""
import os
import shutil
import signal
import time

import faults

faults.own_mounts()

from rig import TMP, Client, Node, finish, until  # noqa: E402


def load(prefix, megabytes):
    client = Client(primary.port)
    for first in range(0, megabytes * 1000, 200):
        keys = (f"{prefix}{i:07}" for i in range(first, first + 200))
        version = client("COMMIT", *[word for key in keys for word in ("PUT", key, os.urandom(1000))])
    return version


def fill_the_disk():
    with open(f"{disk.root}/other", "wb", 0) as other:
        for size in (1 << 20, 1 << 10):
            try:
                while True:
                    os.posix_fallocate(other.fileno(), os.fstat(other.fileno()).st_size, size)
            except OSError:
                pass


primary = Node("primary").init().primary()
disk = faults.Disk("disk", 100)
ship = Node("ship", disk.root)
ship.state = f"{TMP}/ship.state"
assert ship.follower(primary.addr, "--cache-mb", 16, "--max-rate", "8MB").reaches(load("a", 10), 30)
ship.stop()
load("b", 60)
primary.stop()  # So that the ship gets one delta, as after a long absence.
faults.read(primary.start(), "k")
ship.start()
assert until(lambda: ship.status()["transfer"]["bytes_done"] > 20_000_000, 30, 0.01)
if faults.CONTROL:
    fill_the_disk()
else:
    primary.proc.send_signal(signal.SIGSTOP)
    time.sleep(1)
    fill_the_disk()
    primary.kill()
    faults.read(primary.start(), "k")
assert until(lambda: ship.status()["state"] == "no_space", 20), ship.tail()
version = primary.call("COMMIT", "DELRANGE", "", "")
moved = until(lambda: faults.put(primary, "k", "v") and ship.reaches(version, 0.5), 25)
status, flaps = ship.status(), open(ship.log).read().count("taking new versions again")
free = shutil.disk_usage(disk.root).free >> 10
ship.stop()
finish(
    moved,
    f"the ship was at version {status['version']} of {version}, with {free} KiB free, and had said {flaps} "
    f"times that it takes versions again; after a restart it has it: {ship.start().reaches(version, 8)}",
)
