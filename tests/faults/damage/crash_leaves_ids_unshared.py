"""Three times, a client pipelines 20,000 commits with an ID and no SINCE, and the primary is killed just
after the last reply and restarts with all of them. Later a backup is taken, and restored. Every resend
must get its first answer. CONTROL=1 makes each kill 2 s later.
"""
import threading
import time

from faults import CONTROL, read
from group_rig import command
from rig import TMP, Client, Node, encode, finish

COUNT, ROUNDS = 20_000, 3
p = Node("p").init().primary()


def answers(turn):
    burst = b"".join(encode(["COMMIT", "ID", f"{turn}-{n}", "PUT", f"box/{n}", turn]) for n in range(COUNT))
    client = Client(p.port)
    threading.Thread(target=client.sock.sendall, args=[burst], daemon=True).start()
    replies = [client.file.readline() for _ in range(COUNT)]
    assert all(reply.startswith(b":") for reply in replies)
    return replies


def resend_all():
    return [reply for turn in range(ROUNDS) for reply in answers(turn)]


first = []
for turn in range(ROUNDS):
    first += answers(turn)
    if CONTROL:
        time.sleep(2)
    p.kill()
    read(p.start(), "a")
assert resend_all() == first
time.sleep(3)
assert command("backup", f"127.0.0.1:{p.port}", f"{TMP}/backup")[0] == 0
p.stop()
code, said = p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
read(p.start(), "a")
twice = sum(one != other for one, other in zip(first, resend_all()))
finish(twice == 0, f"{twice} of {len(first)} commits in the backup were applied again")
