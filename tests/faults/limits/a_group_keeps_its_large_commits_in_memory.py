"""A commit of 63 MB goes to a group of three. Once all have it, none must keep it in memory beside the next.

CONTROL=1 sends 1 MB.
"""
import json
import os

from faults import CONTROL, start_group
from rig import Node, finish, until

members = [Node(f"member{number}") for number in range(3)]
primary = start_group(members, "--cache-mb", 16)(30)


def heaps():
    return [json.loads(member.call("STATUS", "MEMORY"))["heap_live_bytes"] >> 20 for member in members]


before = heaps()
puts = [word for number in range(1 if CONTROL else 63) for word in ("PUT", number, os.urandom(1 << 20))]
version = primary.call("COMMIT", *puts)
assert all(member.reaches(version, 30) for member in members)
freed = until(lambda: max(heaps()) < max(before) + 32, 20, 0.5)
finish(freed, f"the members' heaps went from {before} to {heaps()} MB")
