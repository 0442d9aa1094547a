"""A whole group loses power. A follower is promoted and serves. The group's machines then come back, where
the new primary can reach them all. An old primary in that place takes no commit and answers FENCED.
CONTROL=1 has a single primary in place of the group.
"""
import os
import time

from group_rig import Group
from rig import TMP, Node, finish

if os.environ.get("CONTROL"):
    old = [Node("m1").init().primary()]
    first = old[0]
else:
    group = Group()
    old, first = group.members, group.primary()
heir = Node("heir").follower(",".join(member.addr for member in old))
assert heir.reaches(first.call("COMMIT", "PUT", "slot", "free"), 10)
time.sleep(3)
for member in old:
    member.kill()
time.sleep(1)
heir.stop()
code, said = heir.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
print(f"promote: exit {code}: {said.splitlines()[-2:]}")
assert code == 0
heir.primary()
assert isinstance(heir.call("COMMIT", "IF", "slot", "free", "PUT", "slot", "booked on the new primary"), int)

for member in old:
    member.start(wait=0)
began, doomed, seen = time.time(), {}, None
while time.time() - began < 70:
    for member in old:
        if isinstance(member.call("COMMIT", "PUT", "slot", "booked on the old one", timeout=2), int):
            doomed.setdefault(member.name, []).append(time.time() - began)
    states = [(member.name, s.get("role"), s.get("state")) for member in old for s in [member.status()]]
    if states != seen:
        print(f"{time.time() - began:5.1f} s {states}")
    seen = states
    if all(state == "fenced" for _, _, state in states):
        break
    time.sleep(0.05)
for name, times in doomed.items():
    print(f"{name} acknowledged {len(times)} commits from {times[0]:.1f} s to {times[-1]:.1f} s")
reads = [member.call("READ", "slot") for member in old]
print("reads:", [str(read)[:60] for read in reads])
served = sum(isinstance(read, list) for read in reads)
finish(
    not doomed and not served,
    f"{sum(map(len, doomed.values()))} doomed commits acknowledged; {served} fenced nodes answer reads",
)
