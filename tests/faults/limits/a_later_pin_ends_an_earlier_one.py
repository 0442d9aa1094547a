"""Two pins are granted ten minutes each, with default settings on a roomy disk, and all data is overwritten
after each. Both must last. CONTROL=1 takes only the first.
"""
import os
import time

from faults import CONTROL
from rig import Client, Err, Node, finish

client = Client(Node("hq").init().primary("--cache-mb", 16).port)


def overwrite():
    for number in range(160):
        assert client("SET", number, os.urandom(1 << 20)) == b"OK"
    time.sleep(2)


overwrite()
pins = {}
for turn in range(2):
    if turn == 0 or not CONTROL:
        pins[client("PIN", 600_000)[0]] = client("READ", 0)[2]
    overwrite()
time.sleep(3)
replies = {version: client("AT", version, "READ", 0) for version in pins}
errors = [reply for reply in replies.values() if isinstance(reply, Err)]
finish(not errors and all(replies[v][2] == pins[v] for v in pins), f"of {len(pins)} pins, refused: {errors}")
