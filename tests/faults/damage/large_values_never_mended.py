"""One bad sector is never mended, though a follower has everything, if the page lies above 256 MiB of values.

It stores 40 documents of 8 MiB under neighbouring keys, which a follower gets. The primary is stopped, one
sector in the middle of one document is spoiled, and it is started again. That document should be readable
again within 60 s.
CONTROL=1 stores 20 documents. NODE=follower damages the follower instead.
"""
# Needs idle cores
import os
import time

from rig import Client, Err, Node, finish, until

count = 20 if os.environ.get("CONTROL") else 40
p = Node("p").init().primary()
f = Node("f").follower(p.addr)
c = Client(p.port)
for i in range(count):
    document = os.urandom(8 << 20)
    last = c("COMMIT", "PUT", f"scan/{i:02}", document)
    if i == 7:
        wanted = document
assert f.reaches(last, 60)
node = f if os.environ.get("NODE") == "follower" else p
node.stop()
with open(f"{node.dir}/data", "r+b") as data:
    content = data.read()
    at = next(
        at for at in (content.find(wanted[n : n + 32]) for n in range(4 << 20, 5 << 20, 1000)) if at > 0
    )
    data.seek(at // 512 * 512)
    data.write(bytes(512))
node.start().reaches(last, 20)


def read():
    return node.call("READ", "scan/07")


assert read().startswith("CORRUPT")
began = time.time()
mended = until(lambda: not isinstance(r := read(), Err) and r[2] == [wanted], 60, 1)
print(node.tail(4), "\n" + node.status()["state_reason"])
finish(
    bool(mended),
    (
        f"mended in {time.time() - began:.0f} s"
        if mended
        else f"still CORRUPT after 60 s, with a connected node that has all {count} documents"
    ),
)
