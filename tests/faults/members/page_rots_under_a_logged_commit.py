"""A pair's standby is lost while a commit waits for it. The page that the commit changes rots before the
primary has applied it, and no follower has a copy.

Status must name the manual's steps, and those must lead to a primary that has all other keys and takes
commits.
"""
import os

import rig
from faults import read
from group_rig import command
from pair_rig import Site, must, restore, wipe

site = Site()
m1, m2 = site.members
keys = [f"box/{n:05}" for n in range(5000)]
for at in range(0, len(keys), 500):
    puts = [word for key in keys[at : at + 500] for word in ("PUT", key, os.urandom(200))]
    assert isinstance(m1.call("COMMIT", *puts), int)
value = m1.call("GET", keys[2500])
m1.stop()
m1.start()
assert site.whole(60)

# Its commits go on for a moment after the standby's last answer, and a busy machine can miss that moment.
while True:
    site.hand_over(m1)
    assert isinstance(site.send(m1), int)  # so that the term has made its skip
    m2.kill()
    if str(m1.call("SET", keys[2500], "again")).startswith("TIMEOUT"):
        break
    m2.start()
    assert site.whole(60)
wipe(m2)
m1.kill()
with open(f"{m1.dir}/data", "r+b") as data:
    content, at = data.read(), -1
    while (at := content.find(value[50:114], at + 1)) >= 0:
        data.seek(at)
        data.write(os.urandom(64))
m1.start()
assert rig.until(m1.status, 30)
command("takeover", f"127.0.0.1:{m1.port}", "--force")
advised = rig.until(lambda: "A commit cannot be applied" in m1.status()["state_reason"], 30)
must(advised, f"status says: {m1.status()['state_reason']}")

m1.stop()
restore(m1, "--force", "--accept-damage")
m1.primary()
must(isinstance(read(m1, keys[0], 30), list), "a sound key cannot be read")
m1.call("READ", keys[2500])
assert rig.until(lambda: m1.call("DAMAGE"), 30)
code, said = command("give-up", f"127.0.0.1:{m1.port}", m1.call("DAMAGE")[0][0].decode())
reply = m1.call("COMMIT", "PUT", keys[2500], "anew")
rig.finish(code == 0 and isinstance(reply, int), f"give-up says {said}, and a put then gets {reply}")
