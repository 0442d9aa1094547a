"""After a promotion, an old primary that comes back (systemd restarts it) must not acknowledge commits that
are then dropped. Followers list both addresses, as operations.md asks, and are already on the new primary.
"""
import time

from rig import TMP, Node, finish

p = Node("p").init().primary()
a, b = Node("a"), Node("b")
a.follower(p.addr), b.follower(f"{p.addr},{a.addr}")
v = p.call("COMMIT", "PUT", "seed", "0")
assert a.reaches(v, 10) and b.reaches(v, 10)
p.kill(), a.stop()
assert a.tool("promote", "--force", "--key-file", f"{TMP}/primary.key", "--peers", b.addr)[0] == 0
a.primary()
assert b.reaches(a.call("COMMIT", "PUT", "x", "y"), 10)
time.sleep(2)
p.start()
start, acked = time.time(), 0
while time.time() < start + 30 and isinstance(p.call("COMMIT", "PUT", f"s/{acked}", "LOADED"), int):
    acked += 1
    time.sleep(0.05)
finish(
    acked == 0,
    (
        f"the old primary acknowledged {acked} commits in {time.time() - start:.0f} s and is"
        f" {p.status()['state']}; the fleet has s/0 = {b.call('READ', 's/0')[2][0]}"
    ),
)
