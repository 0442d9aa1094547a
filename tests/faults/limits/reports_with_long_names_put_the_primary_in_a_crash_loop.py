"""A holder of an ordinary follower's token acts as a relay on the documented wire format, and reports 14,000
followers (16,384 are allowed) whose name, token and address have the 512 bytes that are allowed. A token may
misstate status, but nothing more. It then leaves, and its token is revoked. The primary must stay up and feed
a new follower, also after restarts. CONTROL=1 reports as many followers with names of 20 bytes.
"""
import json
import os
import time

from rig import Node, finish, until
from wire import call_as_relay, report, reports, send

COUNT, LENGTH = 14000, 20 if os.environ.get("CONTROL") else 512
primary = Node("primary").init().primary()
version = primary.call("COMMIT", "PUT", "a", "1")
frames = []
for first in range(2, COUNT + 2, 2000):  # Reports
    frames.append(
        reports(
            report(i, b"%d" % i + b"n" * (LENGTH - 5), b"t" * LENGTH, b"a" * (LENGTH - 5) + b":7380")
            for i in range(first, first + 2000)
        )
    )
link = call_as_relay(primary, "ship")
for frame in frames:
    send(link, frame)
until(lambda: len(json.loads(primary.call("STATUS", "FLEET"))["fleet"]) > COUNT, 30, 1)
time.sleep(3)
link.close()
print("revoke:", primary.call("TOKEN", "REVOKE", "ship"))
follower, deaths = Node("depot").follower(primary.addr), []
for _ in range(3):
    if not until(lambda: primary.proc.poll() is not None, 10):
        break
    deaths.append(primary.proc.returncode)
    print(primary.tail(1))
    primary.start()
fed = bool(follower.reaches(version, 5))
finish(
    not deaths and fed,
    f"the primary died {len(deaths)} times in a row {deaths}; an honest new follower was fed: {fed}",
)
