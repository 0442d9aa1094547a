"""A commit of 63 MB goes to a group of three with --max-buffer-mb 128 and --cache-mb 16. No member's memory
must grow by more than those two and 64 MB. CONTROL=1 sends the same bytes as 63 commits.
"""
import os

from faults import CONTROL, start_group
from rig import Client, Node, finish

members = [Node(f"member{number}") for number in range(3)]
primary = start_group(members, "--max-buffer-mb", 128, "--cache-mb", 16)(30)
client, before = Client(primary.port), [member.rss_mb() for member in members]
pairs = [(number, os.urandom(1 << 20)) for number in range(63)]
for commit in pairs if CONTROL else [[word for pair in pairs for word in pair]]:
    assert client("MSET", *commit) == b"OK"
assert all(member.reaches(primary.status()["version"], 30) for member in members)
grown = [member.rss_mb("VmHWM") - start for member, start in zip(members, before)]
finish(max(grown) <= 128 + 16 + 64, f"the members' memory peaked {grown} MB higher")
