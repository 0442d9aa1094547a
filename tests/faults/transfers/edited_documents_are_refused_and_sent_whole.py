"""Each shipment has ten scanned pages, under keys such as TW-0042/documents/bill-of-lading/page-7. A follower
is stopped, a few bytes of one page of each shipment are edited, and the follower starts again. Nothing else
happens. It must get there by a delta, and the primary must send it nothing that does not rebuild.
CONTROL=1 uses short keys, such as TW-0042/page-7.
"""
import random

from faults import CONTROL, put
from rig import Client, Node, finish

SHIPMENTS = 200
chance = random.Random(1)
name = "TW-%04d/page-%d" if CONTROL else "TW-%04d/documents/bill-of-lading/page-%d"
p = Node("p").init().primary()
client, pages = Client(p.port), {}
for shipment in range(SHIPMENTS):
    own = {name % (shipment, page): chance.randbytes(20_000) for page in range(10)}
    last = client("COMMIT", *[word for key, value in own.items() for word in ("PUT", key, value)])
    pages.update(own)
f = Node("f").follower(p.addr)
assert f.reaches(last, 60)
f.stop()

edited = [name % (shipment, chance.randrange(10)) for shipment in range(SHIPMENTS)]
for key in edited:
    pages[key] = pages[key][:5000] + b"APPROVED" + pages[key][5008:]
    last = put(p, key, pages[key])
# As after any longer absence, the primary no longer has the live steps.
p.stop()
p.start()

arrived = f.start().reaches(last, 60)
status = f.status()
same = arrived and f.call("READ", *edited)[2] == [pages[key] for key in edited]
finish(
    same and status["snapshots_applied"] == 0 and status["transfers_refused"] == 0,
    f"after {len(edited)} edits of 8 bytes the follower refused {status['transfers_refused']} transfers,"
    " took "
    f"{status['snapshots_applied']} snapshots and received {status['fleet_bytes_received']:,} bytes",
)
