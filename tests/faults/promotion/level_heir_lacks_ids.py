"""A standby with --max-rate reaches the newest version long before it has the IDs of 20,000 commits. A depot
has them all, and answers `promote`. Each resend must get its first answer. CONTROL=1 leaves the cap out.
"""
import time

from faults import CONTROL, put, read
from rig import TMP, Client, Node, encode, finish

primary = Node("primary").init().primary("--sync-followers", 1)
standby = Node("standby").follower(primary.addr, *([] if CONTROL else ["--max-rate", 100_000]))
depot = Node("depot").follower(f"{primary.addr},{standby.addr}")
first = put(primary, "cargo", "ordered")
assert standby.reaches(first, 10) and depot.reaches(first, 10)


def send_all(node):
    client, replies = Client(node.port), []
    for start in range(0, 20_000, 500):
        numbers = range(start, start + 500)
        client.sock.sendall(b"".join(encode(["COMMIT", "ID", f"id{n}", "PUT", "cargo", n]) for n in numbers))
        replies += [client.reply() for _ in numbers]
    return replies


answers = send_all(primary)
time.sleep(5)
last = primary.call("COMMIT", "ID", "last", "PUT", "cargo", "loaded")
assert standby.reaches(last, 20) and depot.reaches(last, 20)
primary.stop()
standby.stop()
code, said = standby.tool("promote", "--key-file", f"{TMP}/primary.key", "--patience", "20s")
assert code == 0, said
read(standby.primary(), "cargo")
twice = sum(again != answer for again, answer in zip(send_all(standby), answers))
finish(twice == 0, f"after the handover {twice} of {len(answers)} resends were applied twice")
