"""A relay reports a ship, and then 17,000 followers with the standby's name and address, which overflow the
list. Commits must go on, and the standby must take over with them. CONTROL=1 reports 4,000.
"""
import json
import time

from faults import CONTROL
from pair_rig import Site
from rig import until
from wire import call_as_relay, report, reports, send

site = Site()
link = call_as_relay(site.first, "relay")
send(link, reports([report(2, b"aurora", b"join")]))
for first in range(3, 4000 if CONTROL else 17_000, 1000):
    send(
        link,
        reports(report(n, b"m2", b"join", site.standby.addr.encode()) for n in range(first, first + 1000)),
    )
assert until(lambda: len(json.loads(site.first.call("STATUS", "FLEET"))["fleet"]) > 3000, 30, 1)
for _ in range(50):
    site.commit(site.first)
    time.sleep(0.1)
link.close()
site.first.kill()
site.take_over(site.standby)
site.finish()
