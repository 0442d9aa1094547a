"""A follower's `--primary` names only its ship's relay. Someone tries to promote that relay, and is refused.
The follower has called meanwhile, and must still stay below its relay. CONTROL=1 leaves out the promotion.
"""
from faults import CONTROL, promote, put
from rig import Node, finish, until

primary = Node("primary").init().primary()
shore, ship = Node("shore").follower(primary.addr), Node("ship").follower(primary.addr)
bridge = Node("bridge").follower(ship.addr)
assert bridge.reaches(put(primary, "k", "old"), 20)
assert until(lambda: shore.addr.encode() in open(f"{bridge.dir}/fleet", "rb").read(), 20)
ship.stop()
if not CONTROL:
    code, said = promote(ship)
    assert code == 6, said
put(primary, "k", "new")
left = until(lambda: bridge.status()["source"] == shore.addr, 20)
finish(not left, "it is fed from the shore" if left else "it waits for its own relay")
