"""A primary and a relay have full caches, and each feeds four ships. In a burst of scattered overwrites the
ships go silent one by one, and return one by one on thin links, so each has a body with a target of its
own. Then the primary is killed in the middle of those bodies, and starts again. Each node's memory is
capped at what docs/sizing.md asks for. The kernel may kill none, and all must reach the primary's root.
CACHE=N changes the cache of the primary and the relay, and SPOOL=N gives them that --spool-mb.
ON_RELAY=1 has the relay feed all ships, and NOISE=N is how many of a value's 900 bytes are random.
"""
from faults import Disk, own_mounts

own_mounts()
import os
import random
import subprocess
import time

from memory_cap import MemoryCap
from rig import TMP, Node, finish, until
from scale_rig import Load, fill, setting
from thin_link import ThinLink

CACHE, SHIP_CACHE, SHIPS, SPOOL = setting("CACHE", 256), 32, setting("SHIPS", 8), setting("SPOOL", 0)
KEYS, NOISE = setting("KEYS", 2000 * CACHE), setting("NOISE", 200)
ON_RELAY = setting("ON_RELAY", 0)
options, caps = ["--cache-mb", CACHE, *["--spool-mb", SPOOL] * bool(SPOOL)], {}
# Files on a tmpfs would count against the caps.
disk = Disk("disk", 10_000)


def capped(name, cache, beside):
    node = Node(name, disk.root)
    node.cache, caps[node] = cache, MemoryCap(node, cache + beside)
    return node


def pair(i):
    return b"%08d" % i, os.urandom(NOISE).ljust(900, b".")


def overwrite(_):
    return "COMMIT", *[word for i in random.sample(range(KEYS), 100) for word in ("PUT", *pair(i))]


def watch(phase, seconds):
    peaks = dict.fromkeys(caps, 0)
    for _ in range(5 * seconds):
        time.sleep(0.2)
        peaks = {node: max(peak, caps[node].sample()) for node, peak in peaks.items()}
    print(f"{phase}, {load.count} commits: MiB beside the cache", *[mb - n.cache for n, mb in peaks.items()])


primary = capped("primary", CACHE, 512).init().primary(*options)
relay = capped("relay", CACHE, 128).follower(primary.addr, "--source", primary.addr, *options)
last, ships = fill(primary, range(KEYS), pair), {}
for number in range(SHIPS):
    node = capped(f"ship{number}", SHIP_CACHE, 128)
    link = ships[node] = ThinLink(relay if number % 2 == 0 or ON_RELAY else primary, 200e6, buffer=128 << 10)
    node.relays = False
    node.follower(link.addr, "--source", link.addr, "--cache-mb", SHIP_CACHE)
assert all(node.reaches(last, 200) for node in ships)

load = Load(primary, overwrite, setting("RATE", 300), 2)
watch("burst", 10)
for node, link in ships.items():
    link.silent = True
    watch(f"{node.name} left", 3)
watch("away", 10)
for node, link in ships.items():
    link.rate, link.silent = 1e6, False
    watch(f"{node.name} returned", 5)
watch("returning", 20)
last = load.stop()
primary.kill()
watch("no primary", 10)
primary.start()
for link in ships.values():
    link.rate = 200e6
deadline = time.time() + setting("LIMIT", 150)
while (behind := [node.name for node in caps if not node.reaches(last, 0)]) and time.time() < deadline:
    if any(cap.kills() for cap in caps.values()):
        break
    watch(f"{len(behind)} behind", 5)
if folder := setting("RECORD", ""):
    subprocess.run(f"mkdir -p {folder} && cp {TMP}/*.log {folder}", shell=True)
killed = [node.name for node, cap in caps.items() if cap.kills() or node.proc.poll() is not None]
# A primary that has just started shows no root until its first seal.
until(lambda: killed or all(node.status().get("root_hash") for node in caps), 30)
roots = {node.status().get("root_hash") for node in caps}
beside = [max(caps[node].peak_mb - node.cache for node in some) for some in ([primary], [relay], ships)]
finish(
    not (killed or behind) and len(roots) == 1,
    f"killed {killed}, behind {behind}, {len(roots)} roots;"
    f" MiB beside the cache of the primary, the relay and a ship: {beside}",
)
