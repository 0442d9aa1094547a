"""More conflicts with IDs arrive at one version than a primary remembers, so it makes an empty version for
clients to name. It is then killed and restarted. A version has one commit time everywhere, before and after.
CONTROL=1 sends few conflicts, and an ordinary commit makes the next version.
"""
# Known issue: recovery
import threading

from faults import CONTROL, put
from rig import Client, Node, encode, finish, until

CONFLICTS, BATCH = 100_000 if CONTROL else 13_600_000, 10_000
p = Node("p").init().primary()
f = Node("f").follower(p.addr)
since = put(p, "slot", "taken")
request = encode(["COMMIT", "ID", "########", "SINCE", since, "IFABSENT", "slot", "PUT", "slot", "mine"])
request = request.replace(b"########", b"%08d")
client = Client(p.port, 120)


def send():
    for first in range(0, CONFLICTS, BATCH):
        client.sock.sendall(request * BATCH % tuple(range(first, first + BATCH)))


threading.Thread(target=send, daemon=True).start()
answered = 0
while answered < CONFLICTS:
    assert (replies := client.sock.recv(1 << 20))
    answered += replies.count(b"\n")
# Just after a checkpoint, so that the next start replays the log.
assert until(lambda: p.status()["store"]["log_bytes"] == 0, 60)
for number in range(5):
    client("COMMIT", "ID", f"last {number}", "SINCE", since, "IFABSENT", "slot", "PUT", "slot", "mine")
if CONTROL:
    put(p, "other", "1")

before = p.call("VERSION")
assert f.reaches(before[0], 30)
p.kill()
p.start()
after = until(lambda: isinstance(reply := p.call("VERSION"), list) and reply, 30)
shown = f.call("VERSION")
times = {reply[2] for reply in (before, after, shown) if reply[0] == before[0]}
finish(
    len(times) == 1,
    f"version {before[0]} had the commit time {before[2]}; now the primary gives version {after[0]} the time "
    f"{after[2]}, and the follower gives version {shown[0]} the time {shown[2]}",
)
