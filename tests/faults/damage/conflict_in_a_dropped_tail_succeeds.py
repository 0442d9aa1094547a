"""A commit with ID and SINCE that was answered CONFLICT is applied when resent, after the log's tail was
given up.

A client takes a slot, and twenty others lose the race for it, each with an ID and SINCE. The primary is
killed, and the last sector of its log, which holds only such answers, turns to noise. It gives that tail up,
and serves by itself. The slot is freed, and the twenty resend. Each must get CONFLICT again, or UNKNOWN.
CONTROL=1 leaves the log as it is.
"""
import glob
import os

from rig import Client, Err, Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
c = Client(p.port)
since = c("COMMIT", "PUT", "slot", "first")


def book(i):
    return ["COMMIT", "ID", f"booking-{i}", "SINCE", since, "IFABSENT", "slot", "PUT", f"booked/{i}", "yes"]


assert all(c(*book(i)).startswith("CONFLICT") for i in range(20))
assert f.reaches(since, 20)
p.kill()
if not os.environ.get("CONTROL"):
    with open(max(glob.glob(f"{p.dir}/log.*")), "r+b") as log:
        log.seek((len(log.read().rstrip(b"\0")) - 16) // 512 * 512)
        log.write(os.urandom(512))
assert p.start().reaches(since, 30), p.tail()
c = Client(p.port)
c("COMMIT", "DEL", "slot")
replies = [c(*book(i)) for i in range(20)]
applied = sum(not isinstance(r, Err) for r in replies)
print(p.tail(6))
finish(
    not applied,
    (
        f"{applied} of 20 commits that had got CONFLICT were applied when resent; "
        f"the rest got {sorted({r.split()[0] for r in replies if isinstance(r, Err)})}"
    ),
)
