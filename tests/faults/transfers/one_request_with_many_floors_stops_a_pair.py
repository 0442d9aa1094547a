"""A follower with an ordinary token asks a pair's primary for a copy of a body, and then for the rest of it,
with a list of 400,000 floors (2 MB). Then it hangs up.

No follower may stop commits, and a bad frame closes only its link: the pair must go on committing, and an
honest follower must get those commits.
CONTROL=1 sends a list of 10 floors.
"""
# Needs idle cores
import struct
import time

from faulty_peer import COPY_START, Caller, sized
from faults import CONTROL, put
from group_rig import Pair
from rig import Node, finish, until
from wire import number

FLOORS = 10 if CONTROL else 400_000
COPY_REQUEST = bytes([128 + 26])
pair = Pair()
primary = next(member for member in pair.members if member.call("ROLE")[0] == b"master")
depot = Node("depot").follower(pair.addrs)
first = put(primary, "cargo", 0)
assert depot.reaches(put(primary, "cargo", 1), 30)

caller = Caller(primary, primary.call("TOKEN", "ISSUE", "ship").decode())
caller.send(COPY_REQUEST + b"\1" + bytes(8))
start = caller.next(COPY_START)
_, target, body = start.number(), start.position(), start.number()
offer = b"\1" + target + struct.pack("<QQQB", 1, first, body, 0)
spans = (sized(i.to_bytes(3, "big") if i else b"") + number(first if i % 2 else 1) for i in range(FLOORS))
try:
    caller.send(
        COPY_REQUEST + b"\2" + bytes(6) + b"\1" + offer + b"\1" + number(FLOORS) + b"".join(spans) + b"\0"
    )
except OSError:
    pass
time.sleep(3)
caller.close()

began, replies = time.time(), []


def commit():
    for member in pair.members:
        replies.append(member.call("COMMIT", "PUT", "cargo", 2, timeout=5))
        if isinstance(replies[-1], int):
            return replies[-1]


version = until(commit, 60, 0.5)
took = time.time() - began
fed = bool(version and depot.reaches(version, 30))
finish(
    fed and took < 20,
    f"a commit was acknowledged after {took:.0f} s, and the honest follower {'has' if fed else 'lacks'} it"
    if version
    else f"no commit in {took:.0f} s: {[reply[:50] for reply in replies[-2:]]}; the honest follower is"
    f" {depot.status()['state']}",
)
