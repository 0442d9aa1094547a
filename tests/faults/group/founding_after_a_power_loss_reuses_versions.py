"""A single primary loses power just after some commits, and the last written sector of its log then reads as
noise. It is started as the first member of a group. It may give up that tail, but must never give its
versions to other commits.
CONTROL=1 starts it as a single primary first. Needs etcd on PATH, root and a loop device.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, put, read

own_mounts()
import glob
import random

from group_rig import Group
from rig import Node, finish

group = Group(0)
for attempt in range(1, 5):
    disk = Disk(f"disk{attempt}", 400)
    node = Node(f"p{attempt}", disk.root).init().primary()
    put(node, "k", "old" * 400)
    time.sleep(1.2 + random.random() / 2)
    given = [put(node, "k", f"new{i}") for i in range(3)]
    disk.power_loss(node)
    with open(
        max(f for f in glob.glob(f"{node.dir}/log.*") if open(f, "rb").read().strip(b"\0")), "r+b"
    ) as log:
        log.seek((len(log.read().rstrip(b"\0")) - 16) // 512 * 512)
        log.write(os.urandom(512))
    if CONTROL:
        read(node.start(), "k", 4), node.stop()
    group.name, group.members = f"g{attempt}", []
    group.enlist(node), group.enlist(Node(f"second{attempt}"))
    if group.primary(6):
        again = put(node, "k", "another")
        print("".join(line for line in open(node.log) if " warning " in line or " error " in line), end="")
        finish(again > given[-1], f"versions {given} were acknowledged, and the next commit got {again}")
    print(node.status().get("state_reason") or node.tail(1))
    node.kill()
finish(True, "it was refused in 4 attempts")
