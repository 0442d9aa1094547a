"""A faulty relay holds all back for 8 s, but answers each ping at once, with a heartbeat of that age. The
ship must not say `in_step` while it lacks a commit that is older than its lag. CONTROL=1 delays the answers
too.
"""
# Takes minutes
import collections
import time

from faults import CONTROL, put
from faulty_peer import Reader, faulty_relay
from rig import Node, finish, until

PING, PROOF, DELAY = 8, 23, 8
held, proofs, armed = collections.deque(), [], []


def change(frame):
    now, kind, due = time.monotonic(), frame[0] & 63, []
    if not armed or kind == PING:
        return [frame]
    if kind == PROOF and not CONTROL:
        reader = Reader(frame, 1)
        reader.number()
        proofs.append((now, frame[reader.at :]))
        due = [frame[: reader.at] + rest for made, rest in proofs if made < now - DELAY][-1:]
    else:
        held.append((now, frame))
    while held and held[0][0] < now - DELAY:
        due.append(held.popleft()[1])
    return due


def understatement():
    made.append((put(primary, "k", len(made)), time.monotonic()))
    asked, status = time.monotonic(), ship.status()
    lacked = max((asked - at for version, at in made if version > status["version"]), default=0)
    wrong = status["state"] == "in_step" and lacked > status["lag_ms"] / 1000 + 2
    return wrong and f"it says in_step and {status['lag_ms']} ms, and lacks a commit of {lacked:.0f} s ago"


primary, made = Node("primary").init().primary(), []
relay = faulty_relay(primary, change)
ship = Node("ship").follower(relay, "--source", relay)
assert ship.reaches(put(primary, "k", "v"), 60)
armed.append(True)
seen = until(understatement, 20 if CONTROL else 120, 0.2)
finish(not seen, seen or "it never understated its lag")
