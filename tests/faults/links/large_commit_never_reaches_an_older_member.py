"""A pair of 0.5.0 is half way through its rolling upgrade: the primary has this release. A client puts one
value of 1.2 MB, which is the letter "a" throughout. There is no fault.

"Members of both releases work together", so that commit and the next must be acknowledged.

With CONTROL=1 the letter is "A".
"""
import rig
from faults import CONTROL
from pair_rig import Site, upgrade
from previous import PREVIOUS

m1, m2 = rig.Node("m1"), rig.Node("m2")
m1.program = m2.program = [PREVIOUS]
site = Site(nodes=[m1.init(), m2])
upgrade(m1)
assert site.whole(60)
site.hand_over(m1)

large = m1.call("COMMIT", "PUT", "scan", ("A" if CONTROL else "a") * 1_200_000, timeout=15)
small = site.send(m1, timeout=15)
rig.finish(
    isinstance(large, int) and isinstance(small, int),
    f"the large commit gets {large}, the next gets {small}, and the standby last said: {m2.tail(1)}",
)
