"""Under more load than it can take, all three members of a group run for a small part of the time. The
primary must stay. Then the standbys run freely, and one of them must take over. No commit may be lost.
CONTROL=1 lets the primary run freely too, and it must then stay.
"""
# Needs idle cores
import multiprocessing
import os
import signal
import time

from faults import CONTROL
from group_rig import Group
from rig import finish, until
from scale_rig import Load


def starve(pid, ended):
    while not ended.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.036)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.002)


group = Group()
first = group.primary()
term = first.status()["term"]
load = Load(first, lambda n: ("COMMIT", "PUT", n % 100_000, b"%0200d" % n), 100_000, 2000)
ends = {member: multiprocessing.Event() for member in group.members}
for member, ended in ends.items():
    multiprocessing.Process(target=starve, args=(member.proc.pid, ended), daemon=True).start()
time.sleep(20)
stayed = first.status()["term"] == term

for member in group.members:
    if CONTROL or member is not first:
        ends[member].set()
began = time.time()
moved = bool(until(lambda: group.leader_now() not in (first, None), 30, 0.2))
seconds = time.time() - began
ends[first].set()
last = load.stop()
assert group.whole() and all(member.reaches(last, 30) for member in group.members)
finish(
    stayed and moved != CONTROL,
    f"it stayed while all were slow: {stayed}; it left later: {moved}, {seconds:.0f} s",
)
