"""With --sync-followers 1 the primary is cut off. A ship with no --fleet-listen moves to a relay, which
answers for it during `promote`. What the relay sends the ship is then held up, as behind a full downlink,
while the ship's reports still arrive. So it never hears of the promotion. It then loses the relay and gets
through to the old primary. Either `promote` exits 6, or the old primary acknowledges nothing.

CONTROL=1 holds up nothing.
"""
import subprocess
import threading
import time

from faults import CONTROL, Link, promote, put, read
from rig import BIN, TMP, Err, Node, finish, until


class LopsidedLink(Link):
    """While `deaf`, it carries only what goes to the node."""

    deaf, down, side = False, False, threading.local()

    def pump(self, a, b, inward):
        self.side.inward = inward
        super().pump(a, b, inward)

    cut = property(
        lambda self: self.down or (self.deaf and not self.side.inward),
        lambda self, value: setattr(self, "down", value),
    )


old = Node("old").init().primary("--sync-followers", 1)
standby, relay, ship = Node("standby"), Node("relay"), Node("ship")
ashore, to_old, to_relay = Link(old), Link(old), LopsidedLink(relay)
standby.follower(ashore.addr, "--advertise", Node("out of the ship's reach").addr)
relay.follower(ashore.addr)
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{to_old.addr},{to_relay.addr}", "--token-file", f"{TMP}/join.token"]
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, relay, ship))
time.sleep(3)

ashore.cut = to_old.cut = True
ashore.node = Node("nobody")
time.sleep(8)
to_relay.deaf = not CONTROL
code, said = promote(standby)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(not CONTROL, "promote exits 6")
to_relay.cut, to_old.cut = True, False
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 20)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
