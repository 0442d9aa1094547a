"""A standby has a pin, as of an export, and a damaged page, which it mends. The pin then reads that page. A
later commit changes it, and the pin must still read it. Default settings, but for the scrub.

CONTROL=1 leaves out the later commit.
"""
import random
import time

from faults import CONTROL, read, start_group
from rig import Node, finish, until

members = [Node(name) for name in "abc"]
find = start_group(members, "--scrub-rate", "0")
chance, victim = random.Random(1), b"ship/005000"
values = {b"ship/%06d" % n: chance.randbytes(200) for n in range(20_000)}
assert find(20).call("MSET", *[word for pair in values.items() for word in pair]) == b"OK"
primary = find(20)
node = next(member for member in members if member is not primary)
assert node.reaches(primary.call("VERSION")[0], 20)
node.stop()
with open(f"{node.dir}/data", "r+b") as file:
    content = file.read()
    assert content.count(values[victim][:20]) == 1
    file.seek(content.index(values[victim][:20]))
    file.write(b"X" * 20)
read(node.start(), "zone/clock", 30)
pinned = node.call("PIN", 600_000)[0]
assert node.call("AT", pinned, "READ", victim).startswith("CORRUPT")
assert until(lambda: node.call("READ", victim)[2] == [values[victim]], 30), "the node must mend the page"
assert node.call("AT", pinned, "READ", victim)[2] == [values[victim]]
time.sleep(2)
if not CONTROL:
    assert node.reaches(primary.call("COMMIT", "PUT", victim, "later"), 20)
time.sleep(2)
reply = node.call("AT", pinned, "READ", victim)
print(node.tail(4))
right = reply[2] == [values[victim]]
finish(right, "the pin reads the mended page" if right else f"the pin gets {reply}")
