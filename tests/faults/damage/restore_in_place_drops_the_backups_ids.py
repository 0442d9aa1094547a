"""Commits with IDs and no SINCE are in a backup. A bad batch of 600,000 such commits follows, and the
backup is restored over the primary's directory. Resends must get their first answers, as on a new disk.
CONTROL=1 restores onto a new disk.
"""
import os
import shutil

from faults import CONTROL, put, read
from group_rig import command
from rig import TMP, Client, Node, encode, finish

p = Node("p").init().primary()
bookings = [["COMMIT", "ID", f"booking-{n}", "PUT", "k", "loaded"] for n in range(1000)]
first = [p.call(*booking) for booking in bookings]
put(p, "k", "delivered")
assert command("backup", f"127.0.0.1:{p.port}", f"{TMP}/backup")[0] == 0
client = Client(p.port)
for start in range(0, 600_000, 2000):
    numbers = range(start, start + 2000)
    client.sock.sendall(b"".join(encode(["COMMIT", "ID", n, "PUT", n % 10, "bad"]) for n in numbers))
    assert all(isinstance(client.reply(), int) for _ in numbers)
p.stop()
if CONTROL:
    shutil.rmtree(p.dir)
    os.mkdir(p.dir)
    shutil.copy(f"{TMP}/primary.key", p.dir)
assert p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
read(p.start(), "k")
again = sum(p.call(*booking) != answer for booking, answer in zip(bookings, first))
finish(not again, f"{again} of 1000 resends ran again; the key is {read(p, 'k')[2]}")
