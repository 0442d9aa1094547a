"""A ship whose link comes and goes must finish a transfer in the end. The database packs to about 120 MB, and
each contact carries about 15 MB. Between contacts one small key changes in each leaf (TOUCH=0.24: in a
quarter of them), and the spool goes: here by restarting the primary, in life after 10 minutes. DELTA=1: the
ship has an old version and needs a delta.
"""
# Takes minutes
import os
import random

from rig import Client, Node, finish, until

TOUCH, GROUPS, CONTACTS = float(os.environ.get("TOUCH", 1)), 36000, int(os.environ.get("CONTACTS", 24))
MB = float(os.environ.get("MB", 15))
p = Node("p").init().primary()


def write(groups, body):
    c = Client(p.port)
    for i in range(0, len(groups), 500):
        v = c("COMMIT", *[x for g in groups[i : i + 500] for x in body(g)])
    return v


def documents(g):
    return [x for d in range(8) for x in ("PUT", f"s/{g:06}/doc{d}", os.urandom(400))]


def status(g):
    return ["PUT", f"s/{g:06}/status", random.randrange(10)]


goal = write(range(GROUPS), lambda g: documents(g) + status(g))
ship = Node("ship")
if os.environ.get("DELTA"):
    assert ship.follower(p.addr).reaches(goal, 20)
    ship.stop()
    goal = write(range(GROUPS), documents)
total, peak, trail = 0, 0, []
for contact in range(1, CONTACTS + 1):
    ship.follower(p.addr, "--max-rate", "20MB")
    until(lambda: (s := ship.status())["fleet_bytes_received"] > MB * 1e6 or s["version"] >= goal, 10, 0.02)
    s = ship.status()
    total, peak = total + s["fleet_bytes_received"], max(peak, ship.disk_mb())
    trail.append(s["transfer"]["permille"] // 10)
    if s["version"] >= goal:
        break
    ship.stop()
    if TOUCH:
        write(sorted(random.sample(range(GROUPS), int(GROUPS * TOUCH))), status)
    p.stop()
    p.start()
print("percent done after each contact:", trail)
print("".join(x for x in open(ship.log) if "refused a" in x)[-300:], end="")
done = s["version"] >= goal
finish(
    done and total < 240e6,
    (
        f"{'done' if done else 'NOT done'} after {contact} contacts and {total / 1e6:.0f} MB for a 120 MB"
        f" transfer; ship's disk peaked at {peak} MB"
    ),
)
