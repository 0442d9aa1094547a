"""A primary with --spool-mb 16 takes overwrites while three slow, empty ships arrive in turn. The files that
it has open in its spool directory must stay near 16 MB. CONTROL=1 leaves the overwrites out.
"""
import glob
import os
import random
import time

from faults import CONTROL
from rig import Client, Node, finish

KEYS = 400_000


def commit(keys):
    words = [word for key in keys for word in ("PUT", b"k%08d" % key, os.urandom(200))]
    assert isinstance(client("COMMIT", *words), int)


def spool_mb():
    taken = 0
    for file in glob.glob(f"/proc/{primary.proc.pid}/fd/*"):
        try:
            taken += os.stat(file).st_blocks * 512 * ("/spool/" in os.readlink(file))
        except OSError:
            pass
    return taken >> 20


primary = Node("primary").init().primary("--cache-mb", 256, "--spool-mb", 16)
client = Client(primary.port)
for first in range(0, KEYS, 2000):
    commit(range(first, first + 2000))
peak = reported = 0
for number in range(3):
    Node(f"ship{number}").follower(primary.addr, "--source", primary.addr, "--max-rate", "2MB")
    end = time.time() + 8
    while time.time() < end:
        if not CONTROL:
            commit(random.sample(range(KEYS), 100))
        peak, reported = max(peak, spool_mb()), max(reported, primary.status()["spool_bytes"] >> 20)
        time.sleep(0.02)
code = primary.stop()
finish(
    peak <= 24 and code == 0, f"spools took {peak} MB, status said {reported} at most, and it exits {code}"
)
