"""One leaf of a single primary rots, and no other node has it. Its keys answer CORRUPT until it is given up,
but commits of other keys must go on. Here keys outside the damaged range, which read well, get longer values.
CONTROL=1 leaves the disk alone.
"""
import random

from faults import CONTROL, read
from rig import Client, Err, Node, finish

chance = random.Random(1)
rows = {b"box/%05d" % i: chance.randbytes(200) for i in range(200)}
p = Node("p").init().primary()
assert isinstance(p.call("COMMIT", *[w for key, value in rows.items() for w in ("PUT", key, value)]), int)
p.stop()
if not CONTROL:
    with open(f"{p.dir}/data", "r+b") as data:
        data.seek(data.read().rindex(rows[b"box/00100"]))
        data.write(bytes(100))
read(p.start(), "box/00000")

client = Client(p.port)
sound = [key for key in rows if not isinstance(client("READ", key), Err)]
refused = {
    key: r for key in sound if isinstance(r := client("COMMIT", "PUT", key, rows[key] + bytes(100)), Err)
}
finish(
    not refused,
    f"{len(rows) - len(sound)} keys are damaged,"
    f" and puts of {len(refused)} others that read well were refused"
    + "".join(f", as {key.decode()}: {why}" for key, why in list(refused.items())[:1]),
)
