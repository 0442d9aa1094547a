"""A user who may read and write only its own keys sends a transaction that writes and has KEYS, with a long
pattern over long keys, all within the listed limits. Another user's commit must not wait over 5 s for it.
CONTROL=1 has a plain pattern.
"""
# Needs idle cores
import time
from pathlib import Path

from faults import CONTROL
from rig import TMP, Client, Node, finish, until

KEYS = 90_000
Path(TMP, "users").write_text(
    "user tenant on >one ~t/* +@read +@write\nuser booking on >two ~b/* +@read +@write\n"
)
primary = Node("primary").init()
primary.args = ["primary", "--users-file", f"{TMP}/users"]
primary.start(wait=0)
assert until(lambda: primary.call("AUTH", "tenant", "one") == b"OK", 30)
tenant, booking = Client(primary.port, 60), Client(primary.port, 60)
assert tenant("AUTH", "tenant", "one") == booking("AUTH", "booking", "two") == b"OK"
assert until(lambda: booking("SET", "b/1", 1) == b"OK", 20)
for first in range(0, KEYS, 1000):
    assert (
        tenant("MSET", *[w for n in range(first, first + 1000) for w in (f"t/{n:06}{'a' * 1000}", "")])
        == b"OK"
    )
tenant("MULTI"), tenant("SET", "t/x", 1), tenant("KEYS", "t/*z" if CONTROL else f"t/*{'a' * 500}z")
tenant.send("EXEC")
time.sleep(0.3)
began = time.time()
try:
    reply = booking("SET", "b/2", 1)
except TimeoutError:
    reply = "no answer"
waited = time.time() - began
finish(reply == b"OK" and waited < 5, f"the other user's commit gets {reply} after {waited:.1f} s")
