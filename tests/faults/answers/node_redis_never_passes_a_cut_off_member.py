"""The primary of three is cut off from the other members, and one of those takes over. Clients reach all
three.

The old primary is first in the clients' list, and answers SENTINEL MASTER with `s_down`. node-redis asks the
next member only after an error, so it asks this one for ever.

Each stock client, set up as docs/group.md shows, must commit within 60 s of the takeover, whether it was
started before or after it.
CONTROL=1 kills the old primary instead.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from node_clients import Program
from group_rig import Pair, takeover
from rig import finish, until

COMMIT = {
    "node-redis": 'return client.sendCommand(false, ["COMMIT", "PUT", word, "1"]);',
    "ioredis": 'return client.call("COMMIT", "PUT", word, "1");',
}
group = Pair(size=3, round_trip=0)
old, new, _ = group.members
assert group.primary() is old


def start(library):
    return Program(library, [member.port for member in group.members], COMMIT[library])


def commits(program):
    return (program("slot/1", 25) or "").isdigit()


running = {library: start(library) for library in COMMIT}
assert all(map(commits, running.values()))
old.kill() if os.environ.get("CONTROL") else group.wiring.cut(old)
assert until(lambda: takeover(new)[0] == 0, 30)
assert isinstance(new.call("COMMIT", "PUT", "slot/2", "1"), int)

tries = {f"a running {name}": lambda name=name: commits(running[name]) for name in COMMIT}
tries |= {f"a new {name}": lambda name=name: commits(start(name)) for name in COMMIT}
with ThreadPoolExecutor(len(tries)) as pool:
    found = dict(zip(tries, pool.map(lambda each: until(each, 60, 0.5), tries.values())))
lost = [name for name in found if not found[name]]
finish(not lost, f"with a primary that takes commits, these made none in 60 s: {', '.join(lost) or 'none'}")
