"""A ship with no fleet address calls only while `promote` tells the fleet of its jump. It is told, and so
must not be named as one of which there is no word. CONTROL=1 lets it call from the start.
"""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from faults import CONTROL, promote, put
from rig import Node, finish, until

primary = Node("primary").init().primary()
heir, ship = Node("heir").follower(primary.addr), Node("ship")
ship.relays = False
ship.follower(f"{primary.addr},{heir.addr}")
depot = Node("depot").follower(primary.addr)
version = put(primary, "k", "v")
assert all(node.reaches(version, 20) for node in (heir, ship, depot))
assert until(lambda: all(name in open(f"{heir.dir}/fleet", "rb").read() for name in (b"ship", b"depot")), 20)
primary.stop(), heir.stop()
if not CONTROL:
    ship.stop()
promoting = ThreadPoolExecutor().submit(promote, heir)
# The depot answers the question, and then keeps the telling open by its silence.
until(promoting.done, 2)
depot.proc.send_signal(signal.SIGSTOP)
assert until(lambda: os.path.exists(f"{heir.dir}/primary.key"), 20, 0.01)
if not CONTROL:
    ship.start()
code, said = promoting.result()
told = until(lambda: os.path.exists(f"{ship.dir}/proofs"), 5)
finish(code == 0 and told and '"ship"' not in said, f"the ship was told: {told}; promote said: {said}")
