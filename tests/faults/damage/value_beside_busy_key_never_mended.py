"""A damaged value of 20 kB is not mended for as long as a neighbouring key is being written.

It stores 200 shipments, each with a document of 20 kB and a position, which a follower gets. The primary is
stopped, one sector of one document is zeroed, and it is started again. That shipment's position is updated 50
times a second. The document should be readable again within 60 s. Meanwhile a backup is tried, and a new
follower is started.
CONTROL=1 updates the position of a distant shipment instead.
"""
import os
import subprocess
import threading
import time

from rig import BIN, TMP, Client, Err, Node, finish, until

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
c = Client(p.port)
documents = [os.urandom(20_000) for _ in range(200)]
for i, document in enumerate(documents):
    last = c("COMMIT", "PUT", f"shipment/{i:03}/document", document, "PUT", f"shipment/{i:03}/position", "0")
assert f.reaches(last, 20)
p.stop()
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().index(documents[20][6000:6032]) // 512 * 512)
    data.write(bytes(512))
f.stop()
assert p.start().reaches(last, 20)


def move():
    c = Client(p.port)
    while moving:
        assert isinstance(
            c(
                "COMMIT",
                "PUT",
                f"shipment/{180 if os.environ.get('CONTROL') else 20:03}/position",
                time.time(),
            ),
            int,
        )
        time.sleep(1 / int(os.environ.get("RATE", 50)))


moving = True
threading.Thread(target=move, daemon=True).start()


def read():
    return p.call("READ", "shipment/020/document")


assert read().startswith("CORRUPT")
f.start()
began = time.time()


def sound():
    return not isinstance(r := read(), Err) and r[2] == [documents[20]]


mended = until(sound, 60, 0.5)
took = time.time() - began
backup = subprocess.run(
    [BIN, "backup", f"127.0.0.1:{p.port}", f"{TMP}/backup"], capture_output=True
).returncode
seeded = Node("new").follower(p.addr).reaches(last, 10)
print(p.tail(4))
print(
    "the follower is",
    f.status()["state"],
    "and has the document:",
    f.call("READ", "shipment/020/document")[2] == [documents[20]],
)
moving = False
if not mended:
    print("once the updates stop it is mended:", until(sound, 30, 0.5))
finish(
    bool(mended),
    (f"mended in {took:.0f} s" if mended else "still CORRUPT after 60 s")
    + f"; backup exits {backup}; a new follower {'serves' if seeded else 'cannot load'}",
)
