"""A ship has the primary's latest version when a range of 600 kB is added to its slice. Its link carries 50
kB a second and drops every 6 s. A transfer goes on from its last byte, so the ship must have the range after
a few contacts, and be sent it about once.

CONTROL=1 makes one commit, outside the slice, before the ship has begun.
"""
import os
import time

from command_rig import value
from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish, until

p = Node("p").init().primary()
p.call("COMMIT", *[w for i in range(1200) for w in ("PUT", f"next/{i:04}", os.urandom(500))])
version = p.call("COMMIT", "PUT", "own/1", "cargo")
set_slice(p, "aurora", "own/")
link = ThinLink(p, 50_000)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"))
assert ship.reaches(version, 30)
link.down = True
link.drop()
if CONTROL:
    p.call("COMMIT", "PUT", "other/1", "cargo")
set_slice(p, "aurora", "own/", "next/")
time.sleep(1)
link.down, before = False, link.carried


def has_it():
    return isinstance(value(ship, "next/0000"), bytes)


contacts = 0
while contacts < 10 and not has_it():
    contacts += 1
    until(lambda: link.carried - before > contacts * 300_000 or has_it(), 10, 0.02)
    link.drop()
finish(
    has_it(),
    f"after {contacts} contacts and {link.carried - before} bytes, the ship "
    f"{'has' if has_it() else 'still lacks'} the range of 600 kB",
)
