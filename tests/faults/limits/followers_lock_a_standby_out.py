"""A group's primary has more followers than its cap on links, and one standby is restarted (lead N4).

The standby must get back in, and commits must go on when the other is lost. A limit of 160 files makes the
cap 40 links instead of 2,048. CONTROL=1 has 20 followers instead of 50.
"""
import os
import resource
import time

from group_rig import Group
from rig import Node, finish, until

group = Group(size=0, options=("--cache-mb", 16, "--max-children", 100))
resource.setrlimit(resource.RLIMIT_NOFILE, (160, 160))
group.enlist(Node("m1").init())
for name in ("m2", "m3"):
    group.enlist(Node(name))
assert group.whole()
primary = group.primary()
first, second = group.standbys()
for number in range(20 if os.environ.get("CONTROL") else 50):
    Node(f"f{number}").follower(primary.addr, "--cache-mb", 8)
time.sleep(2)
first.kill()
time.sleep(8)
first.start()
back = group.whole(15)
print(primary.tail(1))
second.kill()
made = until(lambda: any(m.call("SET", "k", "v", timeout=2) == b"OK" for m in (primary, first)), 15, 0.3)
finish(back and made, f"standby back in 15 s: {back}; commits with two of three members running: {made}")
