"""A relay with a nearly full disk feeds three empty ships with slices, while values are edited. The primary
dies just as the relay has to end a transfer. The relay has not restarted, so each ship must load within 45 s.
It is a race. CONTROL=1 gives the relay a large disk.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import base64
import hashlib
import random
import time

from scale_rig import Load, fill, logged
from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from rig import TMP, Node, finish, until

KEYS = 100_000


def pair(i, count=0):
    text = base64.b32encode(hashlib.shake_128(b"%d" % i).digest(500))
    return b"k%05d" % i, b'{"count":%d,"text":"%b"}' % (count, text)


primary = Node("primary").init().primary("--cache-mb", 32)
version = fill(primary, range(KEYS), pair)
relay = Node("relay", Disk("disk", 1000 if CONTROL else 92).root)
relay.state = f"{TMP}/relay.state"
assert relay.follower(primary.addr, "--cache-mb", 32).reaches(version, 60)
load = Load(primary, lambda n: ("COMMIT", "PUT", *pair(random.randrange(KEYS), n)), 4000, 200)
ships = []
for name, digits in {"a": "01234", "b": "34567", "c": "02789"}.items():
    set_slice(primary, name, *[f"k{digit}" for digit in digits])
    link = ThinLink(relay, 1e6, buffer=128 << 10)
    ships.append(follow(new_ship(name), link.addr, issue(primary, name, name), "--source", link.addr))
    time.sleep(1)
time.sleep(10)
ended = logged(relay, "ends early")
until(lambda: logged(relay, "ends early") > ended, 8, 0.005)
primary.kill()
finish(
    until(lambda: all(ship.reaches(1, 0) for ship in ships), 45),
    ", ".join(
        f"{ship.name} is {ship.status()['state']} ({ship.status().get('state_reason')})" for ship in ships
    ),
)
