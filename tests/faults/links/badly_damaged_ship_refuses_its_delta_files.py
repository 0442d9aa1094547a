"""A ship with no link has a bad stretch of disk, with more damaged pages than it can list. After its check of
the disk has run, a ticket and its delta file are carried to the primary and back. That one trip must mend it,
as one contact by link would.
CONTROL=1 damages 1,000 pages.
"""
import os
import re
import time

from command_rig import at, commit, do, nowhere, run
from faults import CONTROL
from rig import TMP, Client, Err, Node, encode, finish, until

KEYS = 36_000
primary = Node("primary").init().primary()
for first in range(0, KEYS, 1000):
    records = [
        ("PUT", f"k{n:06}", os.urandom(500) + b"MARK%06d" % n + os.urandom(400))
        for n in range(first, first + 1000)
    ]
    version = commit(primary, *[word for record in records for word in record])
ship = Node("ship").follower(primary.addr)
assert ship.reaches(version, 60)
ship.stop()
with open(f"{ship.dir}/data", "r+b") as file:
    data = bytearray(file.read())
    for mark in re.finditer(rb"MARK(\d{6})", bytes(data)):
        if not CONTROL or int(mark[1]) >= KEYS - 4000:
            data[mark.end() + 50] ^= 1
    file.seek(0), file.write(data)
assert ship.follower(nowhere(), "--scrub-rate", "100MB").reaches(1, 30)


def unreadable():
    client, count = Client(ship.port), 0
    for first in range(0, KEYS, 6000):
        client.sock.sendall(b"".join(encode(["READ", f"k{n:06}"]) for n in range(first, first + 6000, 60)))
        count += sum(isinstance(client.reply(), Err) for _ in range(100))
    return count


left, codes = [unreadable()], []
assert until(lambda: ship.status()["damaged_ranges"] >= (900 if CONTROL else 4096), 250), ship.status()
while left[-1] and len(left) < 4:
    listed = None
    while listed != (listed := ship.status()["damaged_ranges"]):
        time.sleep(4)
    commit(primary, "PUT", "trip", trip := len(left))
    do("delta", "ticket", at(ship), f"{TMP}/ticket{trip}")
    do("delta", "make", at(primary), f"{TMP}/ticket{trip}", f"{TMP}/delta{trip}")
    codes.append(run("delta", "apply", at(ship), f"{TMP}/delta{trip}")[0])
    left.append(unreadable())
finish(
    left[0] and left[1:] == [0],
    f"of 600 sampled keys, unreadable at first, and after each trip: {left}; delta apply exits {codes}",
)
