"""A follower with a monthly budget has a fast link, on which its own words take 300 ms. It takes one large
commit. Another comes just as it next saves its count, and it is killed in that one. Its count must have all
that the link carried, since a crash forgets none of it. CONTROL=1 makes the second commit 6 s later.
"""
import os
import time
from pathlib import Path
from types import SimpleNamespace

from faults import CONTROL, Link, put
from rig import Node, finish, until
from thin_link import ThinLink

primary = Node("primary").init().primary()
far = Link(primary)
link = ThinLink(SimpleNamespace(fleet=int(far.addr.split(":")[1])), buffer=1 << 20)
ship = Node("ship").follower(link.addr, "--source", link.addr, "--monthly-budget", "50GB")
far.delay, saved = 0.3, Path(f"{ship.dir}/traffic").read_bytes
for pause in (1.5, 2.5, 1, 2, 3, 1.5)[: 3 if CONTROL else None]:
    assert ship.reaches(put(primary, "first", os.urandom(6_000_000)), 40)
    time.sleep(pause + 6 * CONTROL)
    counted, carried, before = ship.status()["month_bytes"], link.carried, saved()
    until(lambda: CONTROL or saved() != before, 2, 0.005)
    put(primary, "second", os.urandom(3_000_000))
    last = until(lambda: link.carried > carried + 100_000, 10, 0.001) and 0
    while last != (last := link.carried):
        time.sleep(0.01)
    ship.kill()
    carried, link.down = link.carried - carried, True
    counted = ship.start().status()["month_bytes"] - counted
    link.down = False
    print(pause, carried, counted)
    if wrong := counted < carried - 50_000:
        break
finish(not wrong, f"the link carried {carried} bytes, and the count grew by {counted}")
