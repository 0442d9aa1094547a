"""A primary never mends its root page, though a follower has everything, once the data is over 256 MiB.

It loads 320 MB of records of 1 kB, which a follower gets. The primary is stopped, the 8 KiB that hold the
root and, right after it, its second copy are zeroed, and it is started again. Keys should be readable within
60 s.
CONTROL=1 loads 100 MB.
"""
import os
import struct
import time

from rig import Client, Err, Node, finish, until

count = 100_000 if os.environ.get("CONTROL") else 320_000
p = Node("p").init().primary()
f = Node("f").follower(p.addr)
c = Client(p.port)
for i in range(0, count, 1000):
    c("MSET", *[w for j in range(i, i + 1000) for w in (b"shipment/%08d" % j, b"%09d " % j * 100)])
last = c("VERSION")[0]
assert f.reaches(last, 60)
p.stop()

header = open(f"{p.dir}/header.0", "rb").read()
history, root = (header[56], 57) if header[56] < 128 else (header[56] - 128 + (header[57] << 7), 58)
place = struct.unpack_from("<Q", header, root + history + 40)[0]
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(place >> 15 & (1 << 44) - 1)
    data.write(bytes(8192))

assert p.start().reaches(last, 20)


def read():
    return p.call("READ", "shipment/00000007")


assert read().startswith("CORRUPT")
began = time.time()
mended = until(lambda: not isinstance(read(), Err), 60, 1)
print(p.tail(2), "\n" + p.status()["state_reason"], "\na commit:", p.call("COMMIT", "PUT", "a", "b"))
finish(
    bool(mended),
    (
        f"mended in {time.time() - began:.0f} s"
        if mended
        else f"every key still gets CORRUPT after 60 s, and the follower is {f.status()['state']}"
    ),
)
