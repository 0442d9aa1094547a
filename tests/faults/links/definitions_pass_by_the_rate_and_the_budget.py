"""A database has 600 slices of 256 short prefixes, and one key. A follower of the whole database starts with
`--max-rate 128kbit` and `--monthly-budget 4MB`. It must keep to both.

CONTROL=1 has no slices, but as many bytes of records.
"""
import os
import time

from ship_rig import new_ship
from thin_link import ThinLink
from faults import CONTROL
from rig import Client, Node, finish

p = Node("p").init().primary()
client = Client(p.port)
client("COMMIT", "PUT", "port/1", "cargo")
for n in range(600):
    if CONTROL:
        client("COMMIT", "PUT", f"record/{n}", os.urandom(14_000))
    else:
        prefixes = [w for i in range(256) for w in ("PREFIX", f"voyage/{n:04}/shipment/{i:05}/")]
        assert client("SLICE", "SET", f"ship-{n}", *prefixes) == b"OK"
link = ThinLink(p)
began = time.time()
depot = new_ship("depot").follower(link.addr, "--max-rate", "128kbit", "--monthly-budget", "4MB")
time.sleep(15)
allowed = 16_000 * (time.time() - began)
status = depot.status()
finish(
    link.carried < 3 * allowed,
    f"in 15 s it received {link.carried} bytes, where its rate allows {allowed:.0f} and its budget 4000000; "
    f"it says: {status['state_reason']}",
)
