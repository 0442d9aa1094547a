"""One leaf rots on the primary before any follower has it. Followers must still get later commits to other
keys.
"""
import os

from rig import Node, finish

p = Node("p").init().primary()
fs = [Node(f"f{i}").follower(p.addr) for i in range(2)]
for i in range(0, 20000, 500):
    v = p.call("COMMIT", *[x for k in range(i, i + 500) for x in ("PUT", f"k{k:06}", os.urandom(90))])
for f in fs:
    assert f.reaches(v, 10)
    f.stop()
fresh = os.urandom(25)  # noise is stored as it is, so it can be found in the file
p.call("COMMIT", "PUT", "k010000", fresh)
p.stop()
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().index(fresh))
    data.write(bytes([fresh[0] ^ 32]))
p.start()
for f in fs:
    f.start()
last = [p.call("COMMIT", "PUT", f"z{i}", "y") for i in range(1000)][-1]
ok = all(f.reaches(last, 20) for f in fs)
print("overwrite the key:", p.call("COMMIT", "PUT", "k010000", "again"))
for n in [p] + fs:
    s = n.status()
    print(n.name, s["state"], s["version"], "damaged_ranges", s["damaged_ranges"], repr(s["state_reason"]))
finish(
    ok,
    (
        f"followers are {[last - f.status()['version'] for f in fs]} commits behind after 20 s; the primary"
        f" says {p.status()['state']}"
    ),
)
