"""A pin, as of a long export, has come to keep 200 MB, with default settings on a roomy disk. It meets two
damaged pages, which the node mends from the fleet. Later commits change both. The pin must still read them.

CONTROL=1 leaves out the overwrites that make the pin costly.
"""
import os
import random
import time

from faults import CONTROL, read
from rig import Client, Node, finish, until

options = ["--cache-mb", "16", "--scrub-rate", "0"]
primary = Node("primary").init().primary(*options)
follower = Node("follower").follower(primary.addr, *options)
client, chance = Client(primary.port), random.Random(1)
values = {b"ship/%06d" % n: chance.randbytes(200) for n in range(20_000)}
victims = [b"ship/005000", b"ship/015000"]


def overwrite():
    for number in range(215):
        assert client("SET", f"photo/{number}", os.urandom(1 << 20)) == b"OK"
    assert follower.reaches(client("VERSION")[0], 60)


client("MSET", *[word for pair in values.items() for word in pair])
overwrite()
follower.stop()
read(follower.start(), "zone/clock", 30)
pinned = follower.call("PIN", 600_000)[0]
if not CONTROL:
    overwrite()
    until(lambda: follower.status()["store"]["held_disk_bytes"] > 200 << 20, 30)
time.sleep(2)
print(f"the pin keeps {follower.status()['store']['held_disk_bytes'] >> 20} MiB")
with open(f"{follower.dir}/data", "r+b") as file:
    content = file.read()
    for victim in victims:
        assert content.count(values[victim][:20]) == 1
        file.seek(content.index(values[victim][:20]))
        file.write(b"X" * 20)
for victim in victims:
    assert follower.call("AT", pinned, "READ", victim).startswith("CORRUPT")
    assert until(lambda: follower.call("AT", pinned, "READ", victim)[2] == [values[victim]], 30)
time.sleep(1)
assert follower.reaches(client("COMMIT", *[w for victim in victims for w in ("PUT", victim, "later")]), 20)
time.sleep(3)
replies = {victim: follower.call("AT", pinned, "READ", victim) for victim in victims}
wrong = [(victim, reply) for victim, reply in replies.items() if reply[2] != [values[victim]]]
finish(not wrong, f"of 2 mended pages, the pin cannot read: {wrong}")
