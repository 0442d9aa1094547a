"""A promoted primary is replaced by a pair, starts again with no follower in reach, and so skips beyond the
pair's versions. A ship follows it there, and then moves to a relay of the pair, which is under load. The ship
must be fed, and both members must keep every commit, through a kill and a takeover too. CONTROL=1 leaves out
the first promotion.
"""
import threading
import time

from faults import CONTROL, promote, put, read
from group_rig import Pair, takeover
from rig import Client, Node, finish, free_port, until

old = Node("first").init().primary()
if not CONTROL:
    first, old = old, Node("old").follower(old.addr)
    assert old.reaches(put(first, "k", "first"), 20)
    first.stop()
    assert promote(old)[0] == 0
    old.primary()
began = time.time()
heir = Node("heir").follower(old.addr)
assert heir.reaches(put(old, "k", "kept"), 20)
old.stop()
assert promote(heir)[0] == 0
pair = Pair(nodes=[heir, Node("mate")])
relay = Node("relay").follower(pair.addrs)
current = put(pair.primary(), "k", "current")

# At an address that its successor does not know, and knowing none of the successor's.
for member in pair.members:
    member.stop()
old.fleet = free_port()
old.addr = f"127.0.0.1:{old.fleet}"
time.sleep(time.time() - began)
abandoned = put(old.start(), "k", "abandoned")
assert (abandoned > current) != CONTROL, (abandoned, current)
ship = Node("ship").follower(old.addr)
assert ship.reaches(abandoned, 20)
ship.stop(), old.kill()
for member in pair.members:
    member.start()
assert pair.whole()
made, done, leader = {}, threading.Event(), pair.primary()


def write(client, name):
    for number in range(10**9):
        made[f"{name}{number}"] = client("COMMIT", "PUT", f"{name}{number}", "v")
        if done.is_set():
            return


writers = [threading.Thread(target=write, args=(Client(leader.port), name), daemon=True) for name in "abcd"]
for writer in writers:
    writer.start()
once = ["COMMIT", "ID", "once", "SINCE", current, "PUT", "once", "v"]
answer = leader.call(*once)
ship.follower(relay.addr)
fed = until(lambda: read(ship, "k")[2] == [b"current"], 20)
done.set()
for writer in writers:
    writer.join()
if not fed:
    finish(False, f"the ship is {ship.status()['state']}")
assert all(isinstance(each, int) for each in made.values()) and len({*made.values()}) == len(made)

for member in pair.members:
    member.kill()
for member in pair.members:
    member.start()
assert pair.whole()
(survivor,) = pair.standbys()
pair.primary().kill()
assert takeover(survivor)[0] == 0
assert all(read(survivor, key)[2] == [b"v"] for key in made)
assert isinstance(answer, int) and survivor.call(*once) == answer
assert ship.reaches(put(survivor, "k", "later"), 20)
fate = survivor.call("WAITVERSION", abandoned, 0)
finish(str(fate).startswith("ABANDONED"), f"of {abandoned} the pair says {fate}")
