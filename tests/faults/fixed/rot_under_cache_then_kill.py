"""A leaf rots on the primary's disk under its cached copy, takes a commit, and the primary is killed.
A follower has the sound page. The primary must start again with every acknowledged commit."""
import os
import signal

from rig import Node, finish, until

values = [os.urandom(93) for _ in range(20000)]  # noise is stored as it is, so it can be found in the file
p = Node("p").init().primary()
f = Node("f").follower(p.addr)
for i in range(0, 20000, 500):
    v = p.call("COMMIT", *[x for k in range(i, i + 500) for x in ("PUT", f"k{k:06}", values[k])])
assert f.reaches(v, 10)
p.stop()  # checkpoints
p.start()
until(lambda: f.status().get("state") == "in_step", 10)
for _ in range(3):
    p.call("READ", "k010000")  # now cached
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().index(values[10000]))
    data.write(bytes([values[10000][0] ^ 32]))
v = p.call("COMMIT", "PUT", "k010000", "new")
assert f.reaches(v, 10)
f.kill(signal.SIGTERM)
acked = [p.call("COMMIT", "PUT", f"z{i}", "later, and far from the damage") for i in range(100)]
p.kill()
f.start()
p.start()
want = [b"new", b"later, and far from the damage"]
ok = (
    until(lambda: p.proc.poll() is not None or p.call("READ", "k010000", "z99")[2:] == [want], 20)
    and p.proc.poll() is None
)
if not ok:
    print(p.tail(1))
    code = p.kill()
    print("restore:", p.tool("restore")[1])
    p.start()
    kept = sum(x is not None for x in p.call("READ", *[f"z{i}" for i in range(100)])[2])
    finish(
        False,
        (
            f"one bad byte: the primary exits with {code}; the advised restore keeps {kept} of 100 later"
            " acknowledged commits"
        ),
    )
finish(True, "the primary restarted with all 101 commits")
