"""Some bytes of the running primary's `ids.*` rot. Later a standby comes back on an empty disk. The other
standby has every ID, so it should come to count again. CONTROL=1 leaves the rot out.
"""
import os
import shutil

from group_rig import Group
from rig import Client, encode, finish

group = Group()
primary, wiped = group.primary(), group.standbys()[0]
client = Client(primary.port)
client.sock.sendall(b"".join(encode(["COMMIT", "ID", n, "SINCE", 1, "PUT", "k", n]) for n in range(2000)))
assert all(isinstance(client.reply(), int) for _ in range(2000))
for trial in range(2):  # The first copy makes the primary save its IDs.
    if trial and not os.environ.get("CONTROL"):
        with open(
            next(f"{primary.dir}/{n}" for n in os.listdir(primary.dir) if n.startswith("ids.")), "r+b"
        ) as ids:
            ids.seek(4096)
            ids.write(os.urandom(512))
    wiped.kill()
    shutil.rmtree(wiped.dir)
    wiped.start()
    whole = group.whole(40)
group.describe()
print(wiped.tail(1))
finish(
    whole,
    (
        "it counts again"
        if whole
        else "the member does not count after 40 s, and the primary says nothing of damage"
    ),
)
