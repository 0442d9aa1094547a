"""A commit with an ID waits behind one that reads a slow disk. Its client sends it again on a new
connection, while the disk is full. Then room is freed.

NOSPACE promises that no send of that ID has changed anything, so the first send must not be made after it.
This is tried on one primary and on a pair's. CONTROL=1 leaves the first send out.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()
import os
import random
import time

from group_rig import Pair
from rig import TMP, Client, Node, finish, until
from scale_rig import fill, slow_down

KEYS, COLD, CACHE = 200_000, 1_000, ("--cache-mb", 8)


def cold_primary(name):
    disk = f"{TMP}/{name}.disk"
    os.mkdir(disk)
    sh("mount", "-t", "tmpfs", "-o", "size=700m", "memory", disk)
    node = Node(name, disk)
    node.state = f"{TMP}/{name}.state"
    fill(node.init().primary(*CACHE), range(KEYS), lambda i: (f"key/{i:08}", os.urandom(200)))
    node.stop()
    slow_down(disk, node)
    return node


def cold_commit():
    return "COMMIT", *[word for i in random.sample(range(KEYS), COLD) for word in ("PUT", f"key/{i:08}", i)]


def resend_while_full(node):
    """Returns whether the answer was true, and the figures."""
    filler = f"{TMP}/{node.name}.disk.below/filler"
    since = node.call("COMMIT", "PUT", "booking", "none")
    with open(filler, "wb") as file:
        room = os.statvfs(filler)
        os.posix_fallocate(file.fileno(), 0, room.f_bavail * room.f_frsize - (2 << 20))
    value = os.urandom(100_000)
    assert until(lambda: str(node.call("COMMIT", "PUT", "other", value)).startswith("NOSPACE"), 60)
    booking = ("COMMIT", "ID", "booking-1", "SINCE", since, "PUT", "booking", value)
    requests = [cold_commit() for _ in range(24)] + ([] if CONTROL else [booking])
    first = Client(node.port, 120)
    for request in requests:
        first.send(*request)
    time.sleep(0.5)
    answer = str(node.call(*booking, timeout=120)).split()[0]
    os.remove(filler)
    for _ in requests:
        first.reply()
    made = node.call("READ", "booking")[2] == [value]
    right = not made if answer == "NOSPACE" else answer == "TIMEOUT" and not CONTROL
    return right, f"{node.name}: the resend got {answer}, and the commit was {'made' if made else 'not made'}"


lone = cold_primary("lone")
outcomes = [resend_while_full(lone.primary(*CACHE))]
lone.stop()
founder = cold_primary("m1")
pair = Pair(options=CACHE, nodes=[founder, Node("m2")])
pair.lead_from(founder)
outcomes.append(resend_while_full(founder))
finish(all(right for right, _ in outcomes), "; ".join(figures for _, figures in outcomes))
