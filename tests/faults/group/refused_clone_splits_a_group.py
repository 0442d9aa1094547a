"""A clone of a member's volume is started beside the original, and is refused, as the manual says. Then the
group is split, with the clone on the primary's side. Only one side may acknowledge commits.

The split is made by pausing each side in turn. No disk is lost. Needs `unshare -m`, by which the clone sees
its volume at the original's path. CONTROL=1 stops the clone once it has been refused.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import signal
import subprocess
import time

from group_rig import Group
from rig import BIN, Node, finish, until


def signal_all(nodes, number):
    for node in nodes:
        node.proc.send_signal(number)


def book(node, cargo, seconds):
    def attempt():
        reply = node.call(
            "COMMIT", "ID", cargo, "SINCE", 1, "IFABSENT", "berth", "PUT", "berth", cargo, timeout=2
        )
        return isinstance(reply, int) and reply

    return until(attempt, seconds, 0.2)


group = Group(2)
m1, m2 = group.members
volume, snapshot = Disk("volume"), Disk("snapshot")
m3 = group.enlist(Node("m3", volume.root))
assert group.whole() and group.primary() is m1
m3.stop()
sh("umount", volume.root, snapshot.root)
sh("cp", "--sparse=always", volume.image, snapshot.image)
for disk in (volume, snapshot):
    sh("mount", "-o", "loop", disk.image, disk.root)
m3.start()
assert group.whole()

clone = Node("clone")
bind = ["unshare", "-m", "sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh"]
own = ["--name", "m3", "--listen", f"127.0.0.1:{clone.port}", "--fleet-listen", clone.addr]
program = [BIN, "primary", m3.dir, "--state-dir", m3.state, *own, *map(str, m3.args[1:])]
with open(clone.log, "ab") as log:
    clone.proc = subprocess.Popen([*bind, snapshot.root, volume.root, *program], stdout=log, stderr=log)
assert until(lambda: "clone" in clone.status().get("state_reason", ""), 15), clone.status()
print("the clone says:", clone.status()["state_reason"])
if CONTROL:
    clone.stop()

signal_all((m2, m3), signal.SIGSTOP)
time.sleep(4)
first = book(m1, "tea", 5)
signal_all((m1, clone), signal.SIGSTOP)
signal_all((m2, m3), signal.SIGCONT)
successor = group.primary(20, (m2, m3))
assert successor
second = book(successor, "rum", 5)
signal_all((m1, clone), signal.SIGCONT)
print(f"m1 booked the berth for tea: {first}; {successor.name} booked it for rum: {second}")
time.sleep(4)
for node in (m1, m2, m3):
    print(f"  {node.name}: {node.call('READ', 'berth')} {node.status().get('state_reason', '')}")
finish(not (first and second), f"{bool(first) + bool(second)} bookings of one berth were acknowledged")
