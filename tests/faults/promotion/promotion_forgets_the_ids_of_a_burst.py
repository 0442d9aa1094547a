"""Under --sync-followers 1, on loopback, a client pipelines 20,000 commits with an ID and no SINCE, and all
are acknowledged. Then the primary is lost, and its follower is promoted without --force. Every resend must
get its first answer. CONTROL=1 loses the primary 3 s later. With DELAY=0.02 and COUNT=2000, the link has
that round trip.
"""
import os
import threading
import time

from faults import CONTROL, Link, promote, read
from rig import Client, Node, encode, finish

COUNT = int(os.environ.get("COUNT", 20_000))
p = Node("p").init().primary("--sync-followers", 1)
way = p
if "DELAY" in os.environ:
    way = Link(p)
    way.delay = float(os.environ["DELAY"])
heir = Node("heir").follower(way.addr)
for n in range(5):
    assert isinstance(p.call("COMMIT", "ID", f"earlier-{n}", "PUT", "a", n), int)
    time.sleep(0.3)
burst = b"".join(encode(["COMMIT", "ID", f"scan-{n}", "PUT", f"box/{n}", "loaded"]) for n in range(COUNT))


def answers(node):
    client = Client(node.port)
    threading.Thread(target=client.sock.sendall, args=[burst], daemon=True).start()
    replies = [client.file.readline() for _ in range(COUNT)]
    assert all(reply.startswith(b":") for reply in replies)
    return replies


first = answers(p)
if CONTROL:
    time.sleep(3)
p.kill()
code, said = promote(heir)
assert code == 0, said
assert read(heir.primary(), f"box/{COUNT - 1}")[2] == [b"loaded"]
twice = sum(one != other for one, other in zip(first, answers(heir)))
finish(twice == 0, f"{twice} of {COUNT} acknowledged commits were applied again")
