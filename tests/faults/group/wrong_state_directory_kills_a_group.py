"""A group is stopped cleanly. Two of its three members are started once with a mistyped --state-dir, stopped,
and started with the right one. No file was touched by hand, so the group must go on, as a single primary does
after the same slip.
CONTROL=1 leaves the slip out. SINGLE=1 makes it on a single primary. Needs etcd on PATH.
"""
import os
import time

from group_rig import Group
from rig import Node, finish, until

if os.environ.get("SINGLE"):
    members = [Node("m1").init().primary()]

    def find(seconds):
        return until(lambda: members[0].status().get("state") == "serving" and members[0], seconds)

else:
    group = Group()
    members, find = group.members, group.primary
version = find(10).call("COMMIT", "PUT", "cargo", "booked")
assert all(member.reaches(version, 10) for member in members)
for member in members:
    member.stop()
for member in [] if os.environ.get("CONTROL") else members[:2]:
    right, member.state = member.state, member.state + "-typo"
    member.start(), time.sleep(1), member.stop()
    member.state = right
for member in members:
    member.start()
primary = find(30)
for member in members:
    status = member.status()
    print(member.name, status.get("state"), status.get("state_reason"))
    print("".join(line for line in open(member.log) if "joins again" in line), end="")
reply = primary and primary.call("COMMIT", "IF", "cargo", "booked", "PUT", "cargo", "loaded")
finish(
    isinstance(reply, int),
    (
        "it takes commits again"
        if primary
        else "no primary after 30 s, with all three running on their own directories"
    ),
)
