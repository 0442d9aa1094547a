"""An operator widens a ship's slice by mistake, just as the link between a pair's members fails. The command
ends with TIMEOUT, and the primary goes down. The operator has the standby take over, and to be sure runs
`slice set` there with the ranges that the ship is to have. That succeeds. Then the old primary is brought
back.

The later, acknowledged `slice set` is as durable as a commit, so it must stay in force, and the ship must be
sent no key outside it.

With CONTROL=1 the later command also adds a range, so that it differs from what the standby holds.
"""
import time

import rig
from faults import CONTROL, put
from group_rig import command
from pair_rig import Site, must


def define(node, *prefixes):
    words = [word for prefix in prefixes for word in ("--prefix", prefix)]
    code, said = command("slice", "set", "aurora", *words, "--address", f"127.0.0.1:{node.port}")
    print(f"slice set {prefixes} on {node.name} exits {code}: {said}")
    return code


site = Site()
m1, m2 = site.members
assert define(m1, "voyage/") == 0
token = f"{rig.TMP}/aurora.token"
code, said = command(
    "token", "issue", "aurora", "--slice", "aurora", "--address", f"127.0.0.1:{m1.port}", "-o", token
)
assert code == 0, said
ship = site.node("ship")
ship.args, ship.relays = ["follower", "--primary", site.addrs, "--token-file", token, "--cache-mb", 16], False
assert ship.start().reaches(put(m1, "voyage/1", "steel"), 30), ship.tail()
ship.stop()

site.wiring.cut()
assert define(m1, "voyage/", "payroll/") != 0
m1.kill()
site.wiring.reset()
site.wiring.heal()

site.take_over(m2)
must(define(m2, "voyage/", *["port/"] * CONTROL) == 0, "slice set fails on the new primary")
confirmed = m2.call("SLICE", "GET", "aurora")
put(m2, "payroll/captain", "secret")

m1.start()
assert site.whole()
time.sleep(5)
assert ship.start().reaches(put(m2, "voyage/2", "grain"), 30), ship.tail()
time.sleep(2)
now, seen = m2.call("SLICE", "GET", "aurora"), ship.call("READ", "payroll/captain")
print(f"acknowledged: {confirmed}\nin force:     {now}")
rig.finish(
    b"payroll" not in now and not isinstance(seen, list),
    f"the slice in force {'has' if b'payroll' in now else 'lacks'} the range that the last `slice set` left"
    " out, and"
    f" the ship answers a read there with {str(seen)[:70]}",
)
