"""`give-up` cannot delete a damaged page while one of its keys is being written, so a new follower can never
load.

A primary stores 200 shipments, each with a document of 20 kB and a position. It is stopped, one sector of one
document is zeroed, and it is started again. No follower has the document. That shipment's position is updated
20 times a second. The operator lists the damaged pages and gives up the one named, ten times over: five at
once, and five after 2 s.
CONTROL=1 updates the position of a distant shipment instead.
"""
import os
import subprocess
import threading
import time

from rig import BIN, Client, Node, finish, until

p = Node("p").init().primary()
c = Client(p.port)
documents = [os.urandom(20_000) for _ in range(200)]
for i, document in enumerate(documents):
    last = c("COMMIT", "PUT", f"shipment/{i:03}/document", document, "PUT", f"shipment/{i:03}/position", "0")
p.stop()
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().index(documents[20][6000:6032]) // 512 * 512)
    data.write(bytes(512))
assert p.start().reaches(last, 20)


def move():
    c = Client(p.port)
    while moving:
        c("COMMIT", "PUT", f"shipment/{180 if os.environ.get('CONTROL') else 20:03}/position", time.time())
        time.sleep(1 / float(os.environ.get("RATE", 20)))


moving, mover = True, threading.Thread(target=move, daemon=True)
mover.start()
assert p.call("READ", "shipment/020/document").startswith("CORRUPT")
f = Node("f").follower(p.addr)


def give_up(*pages):
    return subprocess.run([BIN, "give-up", f"127.0.0.1:{p.port}", *pages], capture_output=True, text=True)


for tries, delay in enumerate([2] * 5 + [0] * 5, 1):
    name = until(lambda: give_up().stdout.split(), 10)[0]
    time.sleep(delay)
    done = give_up(name)
    print(f"after {delay} s: exit {done.returncode}", (done.stdout + done.stderr).strip())
    if done.returncode == 0:
        break
    time.sleep(0.37)
loads = f.reaches(last, 20)
moving = False
mover.join()
finish(
    tries == 1 and bool(loads),
    f"give-up exits {done.returncode} at try {tries}; the follower {'serves' if loads else 'cannot load'}",
)
