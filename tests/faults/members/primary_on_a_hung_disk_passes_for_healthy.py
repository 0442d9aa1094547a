"""A single primary's disk hangs, so no commit is answered for 70 s.

Something that an operator watches must say so: its state, `state_reason`, `/primaryz`, or a metric of waiting
commits, such as a group's primary has. CONTROL=1 leaves the disk alone, and the commit must then be answered.
"""
# Known issue: says-serving
from faults import CONTROL, Disk, own_mounts, put

own_mounts()

import contextlib
import re
import select
import urllib.request

from rig import Client, Node, finish, free_port, until

disk, port = Disk("disk", 100), free_port()
primary = Node("primary", disk.root).init().primary("--http", f"127.0.0.1:{port}")
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "k", 1), 20)


def page(path):
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=10).read().decode()


def shows_trouble():
    status = primary.status()
    waits = re.findall(r"^tidemark_\w*(?:wait|stall|hung)\w*(?:{.*})? (\S+)", page("/metrics") or "", re.M)
    unwell = status.get("state") != "serving" or status["state_reason"] or not page("/primaryz")
    return unwell or any(float(seconds) >= 1 for seconds in waits)


with contextlib.nullcontext() if CONTROL else disk.frozen():
    client = Client(primary.port)
    client.send("COMMIT", "PUT", "k", 2)
    right = until(lambda: select.select([client.sock], [], [], 0)[0] or shows_trouble(), 70, 1)
    status = primary.status()
    seen = f"the primary says {status.get('state')} with the reason {status.get('state_reason')!r}"
    seen += f", /primaryz is {200 if page('/primaryz') else 503}, and the ship is {ship.status()['state']}"
finish(right, seen if right else f"a commit has waited for 70 s, and {seen}")
