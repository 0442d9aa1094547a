"""A primary with 20 MB free takes 400,000 commits with IDs, which take 6.4 MB, and is killed. The resend of
the first must get its first answer. CONTROL=1 has room.
"""
import os

from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
from command_rig import commit
from rig import TMP, Client, Node, encode, finish

disk = Disk("disk", 200)
primary = Node("primary", disk.root)
primary.state = f"{TMP}/state"
primary.init()
if not CONTROL:
    room = os.statvfs(disk.root)
    sh("fallocate", "-l", room.f_bavail * room.f_bsize - (20 << 20), f"{disk.root}/other")
since = commit(primary.primary(), "PUT", "k", 0)
payment = ["COMMIT", "ID", "payment", "SINCE", since, "ADD", "balance", 100]
first, client = primary.call(*payment), Client(primary.port, 60)
for start in range(0, 400_000, 2000):
    client.sock.sendall(
        b"".join(
            encode(["COMMIT", "ID", n, "SINCE", since, "PUT", "k", n]) for n in range(start, start + 2000)
        )
    )
    for _ in range(2000):
        client.file.readline()
assert primary.call(*payment) == first
primary.kill()
read(primary.start(), "k", 20)
again = primary.call(*payment)
finish(again == first, f"first {first}, and after the restart {again}")
