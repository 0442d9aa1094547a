"""A pin is granted ten minutes under --pin-mb 8, and then all 40 MB of the data are overwritten. A short disk
does the same as that option. Commits must go on, the pin must read exactly or say EXPIRED, and its pages must
be let go. CONTROL=1 overwrites nothing.
"""
import os

from faults import CONTROL
from rig import Client, Err, Node, finish, until

node = Node("hq").init().primary("--cache-mb", 16, "--pin-mb", 8)
client = Client(node.port)


def overwrite():
    for number in range(40):
        assert client("SET", number, os.urandom(1 << 20)) == b"OK"


overwrite()
pin = client("PIN", 600_000)
exact = client("AT", pin[0], "READ", 0)
assert not isinstance(exact, Err), exact


def has_expired():
    reply = client("AT", pin[0], "READ", 0)
    assert reply == exact or reply.startswith("EXPIRED"), str(reply)[:100]
    return reply != exact


for _ in range(0 if CONTROL else 2):
    overwrite()
    has_expired()
expired = until(has_expired, 3 if CONTROL else 60)
assert until(lambda: node.status()["store"]["held_disk_bytes"] <= 8 << 20, 60)
finish(expired != CONTROL, f"the pin has {'expired' if expired else 'lasted'}")
