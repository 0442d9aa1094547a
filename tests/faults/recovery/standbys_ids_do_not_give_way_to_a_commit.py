"""A pair's standby has 17 MiB free. The pair takes 640,000 commits with IDs, which are 10 MB, to one key.
Then a client puts a value of 2 MiB. The IDs must leave the standby's disk "for a waiting commit that then
fits", as they do on a single primary. With CONTROL=1 the commits have no IDs.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
from group_rig import Pair
from rig import TMP, Client, Node, finish

disk = Disk("disk", 200)
primary, standby = Node("primary").init(), Node("standby", disk.root)
standby.state = f"{TMP}/state"


def free():
    room = os.statvfs(disk.root)
    return room.f_bavail * room.f_bsize


sh("fallocate", "-l", free() - (17 << 20), f"{disk.root}/other")
Pair(nodes=[primary, standby]).lead_from(primary)
since, client = read(primary, "k", 20)[0], Client(primary.port, 60)
taken = 0
for start in range(0, 640_000, 5000):
    ids = ("" if CONTROL else f"ID {n} SINCE {since}" for n in range(start, start + 5000))
    client.sock.sendall("".join(f"COMMIT {each} PUT k 1\r\n" for each in ids).encode())
    taken += sum(isinstance(client.reply(), int) for _ in range(5000))
assert taken > 500_000, taken
for tries in range(1, 30):
    time.sleep(1)
    if isinstance(reply := client("COMMIT", "PUT", "scan", os.urandom(2 << 20)), int):
        break
ids = sum(each.stat().st_size for each in os.scandir(standby.dir) if each.name.startswith("ids."))
finish(
    isinstance(reply, int),
    f"the standby has {free() / 1e6:.1f} MB free and {ids / 1e6:.1f} MB of IDs; try {tries} gets {reply}",
)
