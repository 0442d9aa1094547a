"""A pin is granted ten minutes under --pin-mb 8, and then all 40 MB of the data are overwritten. A short disk
does the same as that option. The pin must last, or else not have been granted. CONTROL=1 overwrites nothing.
"""
import os
import time

from faults import CONTROL
from rig import Client, Err, Node, finish

client = Client(Node("hq").init().primary("--cache-mb", 16, "--pin-mb", 8).port)


def overwrite():
    for number in range(40):
        assert client("SET", number, os.urandom(1 << 20)) == b"OK"


overwrite()
pin = client("PIN", 600_000)
if isinstance(pin, Err):
    finish(True, f"the pin is refused: {pin}")
for _ in range(0 if CONTROL else 2):
    overwrite()
time.sleep(3)
reply = client("AT", pin[0], "READ", "absent")
finish(not isinstance(reply, Err), f"the pin answers {reply}")
