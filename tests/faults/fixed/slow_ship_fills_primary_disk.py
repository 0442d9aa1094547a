"""P7: no follower, however slow, stops commits. The primary has 300 MB that does not compress, on a disk of
twice that (sizing.md asks for 1.8 times), and overwrites small keys. One ship loads at 1 Mbit/s. SHIP=0 is
the control.
DEAD=1 kills the ship after 3 s. --cache-mb 16 keeps the cache in proportion; GROUPS_=320000 CACHE=512 RUN=90
is the same with defaults. Uses a tmpfs in a private namespace.
"""
import atexit
import os
import random
import shutil
import subprocess
import sys
import time

from rig import TMP, Client, Node, finish

if not os.environ.get("INSIDE"):
    sys.exit(
        subprocess.run(
            ["unshare", "-Urm", sys.executable, __file__], env={**os.environ, "INSIDE": "1"}
        ).returncode
    )
GROUPS, disk = int(os.environ.get("GROUPS_", 80000)), f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", disk], check=True)
atexit.register(lambda: (p.kill(), subprocess.run(["umount", disk])))
p = Node("p", disk)
p.state = f"{TMP}/p.state"
c = Client(
    p.init().primary("--cache-mb", os.environ.get("CACHE", 16), *os.environ.get("ARGS", "").split()).port
)
for i in range(0, GROUPS, 500):
    c(
        "COMMIT",
        *[
            x
            for g in range(i, i + 500)
            for d in range(8)
            for x in (b"PUT", b"s/%06d/doc%d" % (g, d), os.urandom(440))
        ],
    )
p.stop()
data = os.path.getsize(f"{p.dir}/data") >> 20
subprocess.run(["mount", "-o", f"remount,size={2 * data}m", disk], check=True)
p.start()
if os.environ.get("SHIP") != "0":
    ship = Node("ship").follower(p.addr, "--max-rate", "8Mbit" if os.environ.get("DEAD") else "1Mbit")
    time.sleep(3)
    if os.environ.get("DEAD"):
        ship.kill()
last = outage = 0
c, start, good, refused, first, peak = Client(p.port), time.time(), 0, 0, None, 0
while (now := time.time()) < start + int(os.environ.get("RUN", 45)):
    c.sock.sendall(
        b"".join(
            b"COMMIT PUT s/%06d/status %d\r\n" % (random.randrange(GROUPS), random.randrange(10))
            for _ in range(150)
        )
    )
    for reply in [c.reply() for _ in range(150)]:
        if isinstance(reply, int):
            good, last, outage = good + 1, now - start, max(outage, now - start - last)
        else:
            refused, first = refused + 1, first or (round(now - start), str(reply))
    peak = max(peak, shutil.disk_usage(disk).used >> 20)
    time.sleep(max(0, 0.01 - (time.time() - now)))
s = p.status()
print(
    "first refusal:",
    first,
    "| longest outage",
    round(max(outage, time.time() - start - last)),
    "s |",
    s["state"],
    "| held MB:",
    s["store"].get("held_disk_bytes", 0) >> 20,
)
finish(
    refused == 0,
    f"data {data} MB, disk {2 * data} MB, peak {peak} MB: {good} commits taken, {refused} refused",
)
