"""A primary with 26 MiB free takes 1,000,000 commits with IDs, which are 16 MB and all fit. A client then
puts a value of 8 MiB, and the primary is killed. Either that commit is taken, or no ID has left the disk for
it: "Nothing gives way to a change that would not fit even so". CONTROL=1 leaves the large commit out.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
from command_rig import commit
from rig import TMP, Client, Node, finish

disk = Disk("disk", 200)
primary = Node("primary", disk.root)
primary.state = f"{TMP}/state"
primary.init()
room = os.statvfs(disk.root)
sh("fallocate", "-l", room.f_bavail * room.f_bsize - (26 << 20), f"{disk.root}/other")
since = commit(primary.primary(), "PUT", "k", 0)
payment = ["COMMIT", "ID", "payment", "SINCE", since, "ADD", "balance", 100]
first, client = primary.call(*payment), Client(primary.port, 60)
for start in range(0, 1_000_000, 5000):
    requests = (f"COMMIT ID {n} SINCE {since} PUT k {n}\r\n" for n in range(start, start + 5000))
    client.sock.sendall("".join(requests).encode())
    assert all(isinstance(client.reply(), int) for _ in range(5000))
large = None if CONTROL else client("COMMIT", "PUT", "scan", os.urandom(8 << 20))
time.sleep(5)
primary.kill()
read(primary.start(), "k", 20)
again = primary.call(*payment)
finish(
    isinstance(large, int) or again == first,
    f"the large commit gets {str(large)[:7]}; the payment got {first}, and after the restart {again}",
)
