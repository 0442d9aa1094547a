"""A primary's directory has lost its two small headers. `init` and the library refuse it and say to put them
back. Starting it as a group's member, or as a follower, must not erase its pages and log either.

CONTROL=1 starts it as a single primary.
"""
import os
import shutil
import time

from faults import CONTROL, put, read
from group_rig import Group
from rig import TMP, Node, finish

group, erased = Group(0), []
for role in ("member", "follower"):
    node = Node(role).init().primary()
    for number in range(200):
        put(node, f"cargo/{number}", os.urandom(1000))
    node.stop()
    aside = ["header.0", "header.1"] + ["primary.key"] * (role == "follower")
    os.mkdir(f"{TMP}/{role}.aside")
    for name in aside:
        shutil.move(f"{node.dir}/{name}", f"{TMP}/{role}.aside")
    if CONTROL:
        node.primary()
    elif role == "member":
        group.enlist(node)
    else:
        node.follower(Node("absent").addr)
    time.sleep(2)
    node.stop()
    print(f"{role}: data has {os.path.getsize(f'{node.dir}/data')} bytes; {node.tail(4)}")
    for name in aside:
        shutil.copy(f"{TMP}/{role}.aside/{name}", node.dir)
    if not isinstance(reply := read(node.primary(), "cargo/199", 3), list):
        print(f"{role}: with its headers back: {reply}; {node.tail(1)}")
        erased.append(role)
finish(not erased, f"the only copy of 200 acknowledged commits was erased by a start as: {erased}")
