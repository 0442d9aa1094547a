"""A commit with ID and SINCE that was answered CONFLICT is applied when resent, after damage to the log.

Twenty clients lose a race for one slot, each with an ID and SINCE, and get CONFLICT. The slot is then freed.
The primary is killed, and one 512-byte sector of its log, which holds only such answers, is zeroed. It has a
follower. It starts by itself, and the twenty resend. Each must get CONFLICT again, or UNKNOWN.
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
c("COMMIT", "DEL", "slot")
last = c("COMMIT", "PUT", "other", "x")
assert f.reaches(last, 20)
p.kill()

if not os.environ.get("CONTROL"):
    with open(sorted(glob.glob(f"{p.dir}/log.*"))[-1], "r+b") as log:
        start = (log.read().index(b"first") + 32 + 511) // 512 * 512
        log.seek(start)
        log.write(bytes(512))

p.start()
assert p.reaches(last, 30), p.tail()
c = Client(p.port)
replies = [c(*book(i)) for i in range(20)]
applied = [i for i, r in enumerate(replies) if not isinstance(r, Err)]
stored = len(c("RANGE", "booked/", "booked0")[2]) // 2
print(p.tail(6))
finish(
    not applied and not stored,
    (
        f"{len(applied)} of 20 commits that had got CONFLICT were applied when resent; {stored} bookings"
        f" exist; the rest got {sorted({r.split()[0] for r in replies if isinstance(r, Err)})}"
    ),
)
