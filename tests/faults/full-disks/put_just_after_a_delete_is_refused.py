"""A client fills the disk of a single primary, and of a pair's standby. At NOSPACE it deletes everything, by
range or key by key, and puts again. That must wait for the freed room, and be taken. CONTROL=1 pauses first.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import itertools
import os
import time

from group_rig import Pair
from rig import Client, Node, finish


def fill_delete_and_put(client, by_range):
    numbers = itertools.count()
    for size in (1 << 20, 100_000):
        while isinstance(reply := client("COMMIT", "PUT", f"k{next(numbers):03}", os.urandom(size)), int):
            pass
        assert reply.startswith("NOSPACE"), reply
    each = [word for number in range(next(numbers)) for word in ("DEL", f"k{number:03}")]
    assert isinstance(reply := client("COMMIT", *(["DELRANGE", "k", "l"] if by_range else each)), int), reply
    time.sleep(CONTROL)
    return client("COMMIT", "PUT", "photo", os.urandom(2 << 20))


p, a, b = (Node(name, Disk(name, mb).root) for name, mb in (("p", 60), ("a", 90), ("b", 60)))
clients = [Client(p.init().primary().port), Client(Pair(nodes=(a.init(), b)).primary().port)]
replies = [fill_delete_and_put(client, by_range) for client in clients for by_range in (True, False, True)]
finish(all(isinstance(reply, int) for reply in replies), f"the puts got {[str(r)[:7] for r in replies]}")
