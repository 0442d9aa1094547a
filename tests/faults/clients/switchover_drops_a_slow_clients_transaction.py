"""Clients with the settings of docs/group.md are in the middle of a transaction at a switchover, and go on 4
s later, whatever the replies. A watched key has been written, so those must write nothing. An unpipelined
MULTI must be made whole or not at all. Afterwards each must find the new primary, even one that never ends
its watch. CONTROL=1 leaves the switchover out.
"""
import time

from faults import CONTROL
from node_clients import Program
from pair_rig import Site
from rig import finish, until

PAUSE = 'console.log("paused"); await hear();'
BOOK = f'await client.watch("slot"); {PAUSE} await client.multi().set("slot", word).exec();'
SPLIT = f"""await client.multi({{ pipeline: false }}); await client.set("a", 1); {PAUSE}
    for (const key of ["b", "c"]) await client.set(key, 1).catch(() => {{}});
    await client.exec();"""
PROGRAMS = [
    ("ioredis", BOOK),
    ("node-redis", f"await client.use(async (client) => {{ {BOOK} }});"),
    ("ioredis", SPLIT),
    ("ioredis", f'await client.watch("slot"); {PAUSE}'),
]
site = Site()
ports = [member.port for member in site.members]
clients = [
    Program(library, ports, f'if (word === "later") return client.set(word, 1); {body} return "done";')
    for library, body in PROGRAMS
]
assert all(client("second") == "paused" for client in clients)
assert site.primary().call("SET", "slot", "first") == b"OK"
if not CONTROL:
    site.hand_over(site.standby)
time.sleep(4)
replies = [client("go") for client in clients]
recovered = all(until(lambda: client("later") == "OK", 20) for client in clients)
slot, *parts = site.primary().call("MGET", "slot", "a", "b", "c")
finish(
    slot == b"first" and len(set(parts)) == 1 and recovered,
    f"the slot holds {slot} and the parts {parts} after {replies}; recovered: {recovered}",
)
