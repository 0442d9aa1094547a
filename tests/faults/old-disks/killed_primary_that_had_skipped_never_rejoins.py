"""A replaced primary skips beyond its successor, takes commits, and is killed before it has signed the last.
It must come back as a follower, and save them. CONTROL=1 stops it cleanly.
"""
import os
import time

from faults import CONTROL, promote, put, read
from rig import Client, Node, finish, until

first = Node("first").init().primary()
old = Node("old").follower(first.addr)
assert old.reaches(put(first, "k", "first"), 20)
first.stop()
assert promote(old)[0] == 0
began = time.time()
heir = Node("heir").follower(old.primary().addr)
assert heir.reaches(put(old, "k", "kept"), 20)
old.stop()
assert promote(heir)[0] == 0
current = put(heir.primary(), "k", "current")
heir.stop()

time.sleep(time.time() - began)
client = Client(old.start().port)
for number in range(200):
    assert client("COMMIT", "PUT", "k", f"abandoned {number}") > current
old.stop() if CONTROL else old.kill()
os.remove(f"{old.dir}/primary.key")
# A newcomer's snapshot is then there to be shared, and is too low for the former primary.
assert Node("newcomer").follower(heir.start().addr).reaches(current, 20)
old.follower(heir.addr)
fed = until(lambda: read(old, "k", 0)[2] == [b"current"], 20)
saved = fed and "abandoned 199" in open(old.status()["abandoned_file"]).read()
finish(saved, f"the former primary is {old.status()['state']}")
