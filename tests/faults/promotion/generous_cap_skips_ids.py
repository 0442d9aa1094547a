"""Under --sync-followers 1, on loopback, the follower has --max-rate 1gbit, which it never nears. A client
pipelines 20,000 commits with an ID and no SINCE. Then the primary is lost, and the follower is promoted.
Every resend must get its first answer. CONTROL=1 leaves the cap out.
"""
import os
import threading
import time

from faults import CONTROL, promote, read
from rig import Client, Node, encode, finish

COUNT = int(os.environ.get("COUNT", 20_000))
p = Node("p").init().primary("--sync-followers", 1)
heir = Node("heir").follower(p.addr, *["--max-rate", os.environ.get("RATE", "1gbit")] * (not CONTROL))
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
p.kill()
code, said = promote(heir)
assert code == 0, said
assert read(heir.primary(), f"box/{COUNT - 1}")[2] == [b"loaded"]
twice = sum(one != other for one, other in zip(first, answers(heir)))
finish(twice == 0, f"{twice} of {COUNT} acknowledged commits were applied again")
