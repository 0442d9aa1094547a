"""A new follower with --pace 1h joins a primary that takes a commit every few milliseconds.

Its snapshot of 2 MB is there within a second, so it should answer reads at once, and then lag by up to its
pace.
CONTROL=1 leaves --pace out.
"""
import os
import threading
import time

from rig import Client, Err, Node, finish, until

primary = Node("primary").init().primary()
client = Client(primary.port)
for batch in range(20):
    client("MSET", *[x for i in range(1000) for x in (f"k{batch:03}{i:04}", os.urandom(100))])


def load():
    try:
        while True:
            client("SET", "clock", time.time())
            time.sleep(0.002)
    except OSError:
        pass


threading.Thread(target=load, daemon=True).start()
time.sleep(1)
ship = Node("ship").follower(primary.addr, *([] if os.environ.get("CONTROL") else ["--pace", "1h"]))
began = time.time()
assert until(lambda: ship.status()["snapshots_applied"], 20)
loaded = time.time() - began
serves = until(lambda: not isinstance(ship.call("READ", "k0000000"), Err), 45)
status = ship.status()
finish(
    bool(serves),
    (
        f"the snapshot (version {status['version']}) was applied after {loaded:.1f} s; after"
        f" {time.time() - began:.0f} s the state is {status['state']} and a read gets"
        f" {str(ship.call('VERSION'))[:90]}"
    ),
)
