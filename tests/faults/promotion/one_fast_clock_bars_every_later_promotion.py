"""A standby is promoted while its clock is a year fast. That primary is later restored with the right time,
and its follower promoted in 1970. Each must pass, and the depot must follow them all. CONTROL=1 keeps the
clock right.
"""
import glob
import os
import subprocess

from faults import CONTROL, put, read
from rig import BIN, TMP, Err, Node, finish

(FAKETIME,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


def take_over(node, clock, *command):
    node.stop()
    words = [BIN, *command, node.dir, "--state-dir", node.state]
    settings = os.environ | {"LD_PRELOAD": FAKETIME, "FAKETIME": "+0d" if CONTROL else clock}
    settings |= {
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    subprocess.run([*words, "--force", "--patience", "3s"], env=settings, check=True)
    versions.append(put(node.primary(), "cargo", clock))
    assert not isinstance(reply := node.call("TOKEN", "CONFIRM"), Err), reply
    assert depot.reaches(versions[-1], 30) and read(depot, "cargo")[2] == [clock.encode()], depot.tail()


first, second, third = Node("first").init().primary(), Node("second"), Node("third")
second.follower(first.addr)
third.follower(f"{first.addr},{second.addr}")
depot = Node("depot").follower(f"{first.addr},{second.addr},{third.addr}")
versions = [put(first, "cargo", 1)]
assert all(node.reaches(versions[0], 20) for node in (second, third, depot))
first.stop()
promote = ("promote", "--key-file", f"{TMP}/primary.key")
take_over(second, "+365d", *promote)
take_over(second, "+0d", "restore")
second.stop()
take_over(third, "@1970-01-02 00:00:00", *promote)
finish(versions == sorted(set(versions)) and versions[-1] < 2**52, f"the versions are {versions}")
