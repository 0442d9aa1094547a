"""A follower with a monthly budget of 16 MB has been idle, on a fast link. A commit of 70 kB arrives. The
follower is killed if the link has carried more than its saved count covers; its file is read only to time
the kill. After the restart, its count must have grown by all that crossed before the kill, since a crash
forgets none of it. Up to TRIES new followers try this in turn. CONTROL=1 stops it in order. RATE=100000
slows the link, so that no burst ends within 5 ms.
"""
# Needs idle cores
# Takes minutes
import glob
import os
import random
import struct
import time

from faults import CONTROL, put
from rig import Node, finish, until
from thin_link import ThinLink


def saved(path):
    data = open(path, "rb").read()
    for at in range(8, len(data) - 23):
        count, date, dated = struct.unpack_from("<QQQ", data, at)
        if abs(date / 1000 - time.time()) < 86400:
            return count


TRIES = int(os.environ.get("TRIES", 50))
margins = []
for n in range(TRIES):
    p = Node(f"p{n}").init().primary()
    link = ThinLink(p, int(os.environ.get("RATE", 0)))
    ship = Node(f"ship{n}").follower(
        link.addr, "--source", link.addr, "--monthly-budget", os.environ.get("BUDGET", "16MB")
    )
    assert ship.reaches(put(p, "scan", "none"), 30)
    time.sleep(1 + random.random() / 5)
    (path,) = [f for d in (ship.dir, ship.state) for f in glob.glob(f"{d}/**/traffic", recursive=True)]
    counted, base, trace = ship.status()["month_bytes"], link.carried, []

    def uncovered():
        step = (link.carried - base, saved(path) - counted)
        if step not in trace:
            trace.append(step)
        return step[0] > step[1] + 2000

    put(p, "scan", os.urandom(70_000))
    if until(uncovered, 0.5, 0.001):
        carried, link.down = link.carried - base, True
        ship.stop() if CONTROL else ship.kill()
        grown = ship.start().status()["month_bytes"] - counted
        print("killed", carried, grown, trace)
        if grown < carried:
            finish(False, f"try {n + 1}: the link had carried {carried} bytes, and the count grew by {grown}")
    margins.append(min(b - a for a, b in trace))
    print(trace)
    ship.kill(), p.kill()
finish(True, f"no count was short in {TRIES} tries; least margins: {margins}")
