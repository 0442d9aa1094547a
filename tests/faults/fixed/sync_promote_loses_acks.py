"""With --sync-followers 1, a promotion must not lose acknowledged commits. Every follower has --fleet-listen
and is in --peers, as operations.md asks, but the one that holds the commits is rebooting. promote should
refuse.
"""
from rig import TMP, Node, finish

p = Node("p").init().primary("--sync-followers", 1)
a, b, c = fs = [Node(n) for n in "abc"]
for f in fs:
    f.follower(f"{p.addr},{a.addr}")
v = p.call("COMMIT", "PUT", "seed", "0")
assert all(f.reaches(v, 10) for f in fs)
a.stop(), b.stop()
acked = [p.call("COMMIT", "PUT", f"s/{i}", "LOADED") for i in range(100)]
assert all(isinstance(v, int) for v in acked)
p.kill(), c.kill()  # c's disk is sound
b.start()
code, out = a.tool("promote", "--key-file", f"{TMP}/primary.key", "--peers", f"{b.addr},{c.addr}")
print(out)
if code:
    finish(True, "promote refused")
a.primary("--sync-followers", 1)
c.start()
c.reaches(a.call("COMMIT", "PUT", "x", "y"), 10)
kept = [sum(x is not None for x in n.call("READ", *[f"s/{i}" for i in range(100)])[2]) for n in (a, c)]
finish(
    kept[0] == 100,
    (
        f"promote exits 0; of 100 acknowledged commits the new primary has {kept[0]}, and their holder, once"
        f" back, {kept[1]}"
    ),
)
