"""Another program fills the disk of a pair's standby. The payment under way gets TIMEOUT, and the client
sends it again with the same ID, as it is told to. NOSPACE means that nothing changed, so a payment that got
it must never show, and the resend of an acknowledged one must not get it.
CONTROL=1 fills no disk.
"""
import os
import time

from faults import CONTROL, own_mounts

own_mounts()
from command_rig import commit, value
from pair_rig import Site, fill
from rig import finish

site = Site(on_disks=[2])
primary = site.primary()
since = primary.call("VERSION")[0]


def payment(name):
    return ["COMMIT", "ID", name, "SINCE", since, "ADD", name, 1, "PUT", "receipt", os.urandom(300_000)]


sent = {"acknowledged": payment("acknowledged")}
commit(primary, *sent["acknowledged"][1:])
give_room = (lambda: None) if CONTROL else fill(site.standby.disk)
for number in range(40):
    request = payment(name := f"payment-{number}")
    if not isinstance(first := primary.call(*request), int):
        break
print(name, "first gets", first)
assert CONTROL or not isinstance(first, int), "the disk did not fill"
sent[name] = request
time.sleep(1)
resends = {name: primary.call(*request) for name, request in sent.items()}
print(resends, "and a read gives", value(primary, name))
give_room()
commit(primary, "PUT", "room", "is back", seconds=60)
made = [
    name
    for name, reply in resends.items()
    if str(reply).startswith("NOSPACE") and value(primary, name) == b"1"
]
finish(not made, f"made, though their resends got NOSPACE: {made}")
