"""A promoted primary is replaced in its turn, and starts again out of reach. Its clock is right, but is
stopped at a moment at which it skips to just ahead of its successor. The successor must not take that commit
for its own. CONTROL=1 stops the clock a minute later.
"""
# Known issue: version-given-twice
from faults import CONTROL, promote, put, read
from rig import Client, Node, finish, free_port
from rival_rig import stopped_at

first = Node("first").init().primary()
old = Node("old").follower(first.addr)
assert old.reaches(put(first, "k", "first"), 60)
first.stop()
assert promote(old)[0] == 0
read(old.primary(), "k", 60)
heir = Node("heir").follower(old.addr)
assert heir.reaches(put(old, "k", "kept"), 60)
kept, _, made_ms = old.call("VERSION")
old.stop()
assert promote(heir)[0] == 0

# At addresses that the other does not know.
for node in old, heir:
    node.fleet = free_port()
    node.addr = f"127.0.0.1:{node.fleet}"
read(heir.primary(), "k", 60)
current = put(heir, "k", "current")
old.program = stopped_at(made_ms * 1000 + current - kept + (60_000_000 if CONTROL else 2000))
read(old.start(), "k", 60)
doomed = put(old, "k", "doomed")
old.kill()
assert doomed > current
client = Client(heir.port)
for _ in range(3000):
    client.send("COMMIT", "PUT", "other", "v")
made = [client.reply() for _ in range(3000)]
fate = heir.call("WAITVERSION", doomed, 0)
finish(
    doomed not in made and not isinstance(fate, list), f"of the other's {doomed}, the successor says {fate}"
)
