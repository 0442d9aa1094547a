"""With --sync-followers 1 a depot confirms 20,000 commits with an ID while the standby is down. The standby
returns over a link with a round trip of 20 ms and no limit on its rate, and reaches the newest version. A
planned handover to it follows, without --force, in which the depot answers. Each resend must get its first
answer.

CONTROL=1 commits once more after the standby has stopped, so that `promote` catches up from the depot.
"""
import time

from faults import CONTROL, Link, promote, put, read
from rig import Client, Node, encode, finish

primary = Node("primary").init().primary("--sync-followers", 1)
link = Link(primary)
link.delay = 0.02
standby = Node("standby").follower(link.addr, "--source", link.addr)
depot = Node("depot").follower(f"{primary.addr},{standby.addr}")
first = put(primary, "cargo", "ordered")
assert standby.reaches(first, 10) and depot.reaches(first, 10)
time.sleep(2)
standby.stop()


def send_all(node):
    client, replies = Client(node.port), []
    for start in range(0, 20_000, 500):
        numbers = range(start, start + 500)
        client.sock.sendall(b"".join(encode(["COMMIT", "ID", f"id{n}", "PUT", "cargo", n]) for n in numbers))
        replies += [client.reply() for _ in numbers]
    return replies


answers = send_all(primary)
assert standby.start().reaches(answers[-1], 20)
time.sleep(1)
print("the standby is", standby.status()["state"])
if CONTROL:
    standby.stop()
    put(primary, "other", "cargo")
primary.stop()
code, said = promote(standby)
assert code == 0, said
read(standby.primary("--sync-followers", 1), "cargo")
twice = sum(again != answer for again, answer in zip(send_all(standby), answers))
finish(twice == 0, f"after the handover {twice} of {len(answers)} resends were applied twice")
