"""A pair's primary is sent a conditional DELRANGE as its link fails, and answers TIMEOUT. The standby takes
over, so that commit is never made. The old primary rejoins without a restart, and is handed the lead again.

Nothing in the range was put or deleted, and reads show that. So IFUNWRITTEN of an absent key there, at the
version of a read just made, must hold, and a transaction that watches it must run.

With CONTROL=1 the lost commit is a PUT.
"""
import rig
from faults import CONTROL, put
from pair_rig import Site

site = Site()
m1, m2 = site.members
put(m1, "slot/1", "booked")

site.wiring.cut()
client = rig.Client(m1.port)
for n in range(100):
    client.send("COMMIT", "PUT", f"other/{n}", "x")
lost = ["PUT", "slot/5", "x"] if CONTROL else ["DELRANGE", "slot/", "slot0"]
client.send("COMMIT", "IF", "slot/1", "booked", *lost)
assert all(isinstance(client.reply(), rig.Err) for _ in range(101))
site.take_over(m2)
site.mend()
site.hand_over(m1)

version, _, values = m1.call("READ", "slot/1", "slot/2")
assert values == [b"booked", None], values
client, aborted = rig.Client(m1.port), 0
while aborted < 20:
    for request in (("WATCH", "slot/3"), ("MULTI",), ("SET", "slot/3", "booked")):
        client(*request)
    if client("EXEC"):
        break
    aborted += 1
answer = m1.call("COMMIT", "IFUNWRITTEN", "slot/2", version, "PUT", "slot/2", "booked")
rig.finish(
    isinstance(answer, int) and not aborted,
    f"with no other client, {aborted} watched transactions in a row are aborted,"
    " and IFUNWRITTEN of a key that nobody"
    f" ever wrote gets {str(answer)[:70]}",
)
