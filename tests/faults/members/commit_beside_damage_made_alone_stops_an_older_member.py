"""A pair of 0.5.0 is half way through its rolling upgrade: the primary has this release. It commits alone
while the other is down. One of its pages rots, and a client sends puts in and beside that page. The other
returns, still with 0.5.0, and the primary is lost as soon as both count.

"Members of both releases work together", so the standby must take over and serve every acknowledged commit.

With CONTROL=1 no page rots.
"""
import os

import rig
from faults import CONTROL, read
from group_rig import takeover
from pair_rig import Site, upgrade
from previous import PREVIOUS
from rot import spoil

m1, m2 = rig.Node("m1"), rig.Node("m2")
m1.program = m2.program = [PREVIOUS]
site = Site(nodes=[m1.init(), m2])
values = {f"box/{n:05}": os.urandom(200) for n in range(5000)}
keys = list(values)
for at in range(0, len(keys), 500):
    puts = [word for key in keys[at : at + 500] for word in ("PUT", key, values[key])]
    assert isinstance(version := site.primary().call("COMMIT", *puts), int)
assert m1.reaches(version, 30)
upgrade(m1)
assert site.whole(60)
site.hand_over(m1)
m2.stop()
assert takeover(m1)[0] == 0

if not CONTROL:
    assert spoil(m1, values[keys[2500]][50:114])
client = rig.Client(m1.port)
requests = [["COMMIT", "PUT", key, os.urandom(900), "ADD", "made", 1] for key in keys[2460:2540]]
client.sock.sendall(b"".join(map(rig.encode, requests)))
made = sum(isinstance(client.reply(), int) for _ in requests)
m2.start()
assert rig.until(lambda: all(row["counts"] for row in m1.status()["members"]), 20, 0.005)
made += isinstance(m1.call("COMMIT", "ADD", "made", 1), int)
m1.kill()

code, said = takeover(m2)
reply = read(m2, "made")
rig.finish(
    code == 0 and isinstance(reply, list) and int(reply[2][0] or 0) >= made,
    f"{made} commits were acknowledged, the survivor reads {reply}, and takeover exits {code}: {said}",
)
