"""A pair's primary is cut off and passed over, and a ship that its successor has fed calls it. It rejoins.
Later its directory is emptied, and it takes a copy. It never had a slice, so CHANGES must work on it from any
version.

CONTROL=1 has a whole follower call it, in place of the ship.
"""
import shutil

from faults import CONTROL
from pair_rig import Site
from rig import Err, finish, until
from ship_rig import follow, issue, set_slice

site = Site(spoiled=True)
first, second = site.first, site.standby
set_slice(first, "aurora", "cargo/")
token = issue(first, "aurora", None if CONTROL else "aurora")
since = site.commit(first)

site.wiring.cut(first, second)
site.take_over(second)
ship = follow(site.node("ship"), second.addr, token)
assert ship.reaches(site.commit(second), 30)
ship.stop()
follow(ship, first.addr, token)
assert until(lambda: "a follower holds version" in open(first.log).read(), 20), "the ship fenced nobody"
ship.stop()
site.mend()

first.stop()
shutil.rmtree(first.dir)
first.start()
site.mend()

reply = first.call("CHANGES", since, "cargo/", "cargo0")
if isinstance(reply, Err):
    finish(False, f"a member that never had a slice answers CHANGES with {reply}")
puts = sum(operation[0] == b"PUT" for operation in reply[2])
finish(puts == len(site.acknowledged) - 2, f"CHANGES gives {puts} puts")
