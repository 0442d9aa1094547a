"""Under --sync-followers 1, a primary has a plain follower and a heir with --max-rate 1mbit. It is lost just
after 200 commits with an ID and no SINCE. Both followers hold them all, and the plain one has their IDs. The
heir is promoted without --force, so it must fetch the IDs that it lacks. CONTROL=1 promotes the plain one.
"""
import time

from faults import CONTROL, promote, put, read
from rig import Client, Node, encode, finish


def burst(node, name):
    client = Client(node.port)
    client.sock.sendall(b"".join(encode(["COMMIT", "ID", f"{name}{n}", "PUT", n, name]) for n in range(100)))
    versions = [client.reply() for _ in range(100)]
    assert all(isinstance(version, int) for version in versions), versions
    return versions


p = Node("p").init().primary("--sync-followers", 1)
heir = Node("heir").follower(p.addr, "--source", p.addr, "--max-rate", "1mbit")
peer = Node("peer").follower(p.addr)
assert heir.reaches(version := put(p, "k", "v"), 10) and peer.reaches(version, 10)
time.sleep(3)
first = burst(p, "a")
assert heir.reaches(first[-1], 10)
first += burst(p, "b")
assert heir.reaches(first[-1], 10) and peer.reaches(first[-1], 10)
p.kill()
heir = peer if CONTROL else heir
code, said = promote(heir)
assert code == 0, said
read(heir.primary(), "k")
twice = sum(one != other for one, other in zip(first, burst(heir, "a") + burst(heir, "b")))
finish(twice == 0, f"{twice} of {len(first)} acknowledged commits were applied again")
