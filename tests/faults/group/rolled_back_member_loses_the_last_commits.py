"""m3 is down, and m1 and m2 commit. m1 is killed under load. 5 s later m2 is stopped and rolled back to a
snapshot of its volume, and m3 returns. etcd runs throughout, and the two holders did not stop at once. So no
primary may be chosen that lacks an acknowledged commit.

CONTROL=1 lets the load end half a second before the kill.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import time

from group_rig import Group
from rig import Client, Node, encode, finish, until

group = Group(1)
(m1,) = group.members
volume = Disk("volume")
m2, m3 = group.enlist(Node("m2", volume.root)), Node("m3")
group.enlist(m3)
assert group.whole() and group.primary() is m1


def swap_images(source, target):
    m2.stop()
    sh("umount", volume.root)
    sh("cp", "--sparse=always", source, target)
    sh("mount", "-o", "loop", volume.image, volume.root)
    m2.start()


client = Client(m1.port)
m3.stop()
for number in range(2):
    assert isinstance(client("COMMIT", "PUT", f"early/{number}", "aboard"), int)
assert until(lambda: m1.status()["members"][2]["seat"] == "away", 20)  # or m2's restart would wait for it
keys = [f"cargo/{number}" for number in range(20)]
swap_images(volume.image, f"{volume.image}.snapshot")
time.sleep(3)
client.sock.sendall(b"".join(encode(["COMMIT", "PUT", key, "aboard"]) for key in keys))
assert all(isinstance(client.reply(), int) for key in keys)
time.sleep(0.5 if CONTROL else 0)
m1.kill()
time.sleep(5)
swap_images(f"{volume.image}.snapshot", volume.image)
m3.start()
successor = group.primary(10)
group.describe()
lost = [key for key in keys if successor and successor.call("READ", key)[2] == [None]]
finish(not lost, f"a primary serves: {bool(successor)}, and lacks {len(lost)} of 20 acknowledged commits")
