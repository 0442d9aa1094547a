"""A pin has come to keep 400 MB. It meets a damaged value of 1 MiB and then 74 more, which the node mends
from the fleet. Later commits change them all. The pin must still read them.

CONTROL=1 has 20 such values.
"""
# Takes minutes
import os
import time

from faults import CONTROL, read
from rig import Client, Node, finish, until

options = ["--cache-mb", "16", "--scrub-rate", "0"]
primary = Node("primary").init().primary(*options)
follower = Node("follower").follower(primary.addr, *options)
client = Client(primary.port)
values = {f"chart/{number:02}": os.urandom(1 << 20) for number in range(20 if CONTROL else 75)}


def write(pairs):
    for key, value in pairs:
        assert client("SET", key, value) == b"OK"
    assert follower.reaches(client("VERSION")[0], 60)


def overwrite():
    write((f"photo/{number}", os.urandom(1 << 20)) for number in range(400))


def pin_reads(key):
    return follower.call("AT", pinned, "READ", key)[2] == [values[key]]


# So that each has a leaf of its own, since a repair brings all the values of a leaf.
client("MSET", *[word for key in values for n in range(50) for word in (f"{key}/{n}", os.urandom(200))])
write(values.items())
overwrite()
follower.stop()
read(follower.start(), "zone/clock", 30)
pinned = follower.call("PIN", 600_000)[0]
overwrite()
assert until(lambda: str(follower.call("PIN", 1)).startswith("NOSPACE"), 60, 0.5)
with open(f"{follower.dir}/data", "r+b") as file:
    content = file.read()
    for keys in (list(values)[:1], list(values)[1:]):
        for key in keys:
            os.pwrite(file.fileno(), b"X" * 20, content.index(values[key][100:120]))
        assert until(lambda: all([pin_reads(key) for key in keys]), 60)
time.sleep(1)
write((key, "later") for key in values)
time.sleep(3)
lost = [key for key in values if not pin_reads(key)]
finish(not lost, f"of {len(values)} mended values, the pin cannot read {len(lost)}")
