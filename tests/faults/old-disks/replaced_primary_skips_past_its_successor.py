"""A promoted primary is replaced in its turn, starts again with no follower in reach, and so skips beyond its
successor's versions. A ship follows it there, and then moves to the successor. That one must not be fenced,
must call the versions abandoned, and must feed the ship. CONTROL=1 leaves out the first promotion.
"""
import threading
import time

from faults import CONTROL, promote, put, read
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

# At addresses that the other does not know.
for node in (old, heir):
    node.fleet = free_port()
    node.addr = f"127.0.0.1:{node.fleet}"
current = put(heir.primary(), "k", "current")
time.sleep(time.time() - began)
abandoned = put(old.start(), "k", "abandoned")
assert (abandoned > current) != CONTROL, (abandoned, current)
ship = Node("ship").follower(old.addr)
assert ship.reaches(abandoned, 20)
before = read(ship, "k")
ship.stop()
made, done = [], threading.Event()


def write(client, key):
    while not done.is_set():
        made.append(client("COMMIT", "PUT", key, "v"))


writers = [threading.Thread(target=write, args=(Client(heir.port), key), daemon=True) for key in "abcd"]
for writer in writers:
    writer.start()
assert until(lambda: made, 20) and (heir.call("VERSION")[0] < abandoned) != CONTROL
assert heir.call("WAITVERSION", abandoned, 0).startswith("ABANDONED" if CONTROL else "TIMEOUT")
ship.follower(heir.addr)
until(lambda: read(ship, "k")[2] == [b"current"], 30)
done.set()
for writer in writers:
    writer.join()
assert all(isinstance(each, int) for each in made) and len({*made, abandoned}) == len(made) + 1
after, fate = read(ship, "k"), heir.call("WAITVERSION", abandoned, 0)
assert ship.reaches(put(heir, "k", "later"), 20) and until(lambda: ship.status()["state"] == "in_step", 20)
finish(
    after[2] == [b"current"] and after[1] != before[1] and str(fate).startswith("ABANDONED"),
    f"the ship read {before}, then {after}; of {abandoned} the successor says {fate}",
)
