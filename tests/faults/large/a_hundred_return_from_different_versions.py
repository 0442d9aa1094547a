"""A hundred followers return at once, each from another version of 1.2 GB of large values, which is nine
times the primary's cache. The load favours a few keys, and comes in bursts. A third of them take data only
from the primary, a third only from two relays, and the rest from anywhere. Each node's memory is capped at
what docs/sizing.md asks for. None may be killed, all must get in step under the load, and every read must
be the model's state at the version that it reports.
DIRECT=1 has the primary feed them all. PLANT=1 hides a commit from the model, which must be found.
The followers begin as reflink copies of one follower, on an XFS image in memory. Needs mkfs.xfs and 20 GB.
"""
from faults import own_mounts, sh

own_mounts()
import bisect
import collections
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import zlib

os.environ["TIDEMARK_PORTS"] = "20000-26000"
import rig
from memory_cap import MemoryCap
from rig import TMP, Client, Node, until
from scale_rig import setting

FOLLOWERS, KEYS, BETWEEN = setting("FOLLOWERS", 100), setting("KEYS", 56_000), setting("BETWEEN", 60)
CALM, BURST, LIMIT = setting("CALM", 5), setting("BURST", 60), setting("LIMIT", 240)
DIRECT, PLANT, PRIMARY_CACHE, CACHE = setting("DIRECT", 0), setting("PLANT", 0), 128, 32
rig.show_logs = lambda: None
began, rand, disk = time.time(), random.Random(setting("SEED", 1)), f"{TMP}/disk"

os.mkdir(f"{TMP}/memory"), os.mkdir(disk)
sh("mount", "-t", "tmpfs", "-o", f"size={setting('ROOM_GB', 20)}g", "tmpfs", f"{TMP}/memory")
sh("truncate", "-s", f"{setting('ROOM_GB', 20) * 1000}M", f"{TMP}/memory/image")
sh("mkfs.xfs", "-q", "-m", "reflink=1", f"{TMP}/memory/image")
sh("mount", "-o", "loop,discard", f"{TMP}/memory/image", disk)
# By default each overwrite of shared blocks reserves 128 kB.
sh("xfs_io", "-c", "cowextsize 4096", disk)


def say(text):
    print(f"{time.time() - began:6.1f} {text}", flush=True)


def key(number):
    return b"doc/%07d" % number


def checksum(value):
    return value and (len(value), zlib.crc32(value))


def document(seed, edit=0):
    own = random.Random(seed)
    data = own.randbytes(
        own.randrange(100_000, 500_000) if own.random() < 0.01 else own.randrange(2100, 36_000)
    )
    return data[:1000] + b"%12d" % edit + data[1012:]


# For each key, the versions that wrote it and what they left.
history, seeds, serials, versions = collections.defaultdict(list), {}, itertools.count(1), []


def commit(client, values):
    words = [w for k, value in values.items() for w in (("PUT", key(k), value) if value else ("DEL", key(k)))]
    version = client("COMMIT", *words)
    assert isinstance(version, int), version
    for k, value in values.items():
        history[k].append((version, checksum(value)))
    versions.append(version)


def favourite(source):
    """Half of the picks fall on 3% of the keys, which are scattered."""
    return int(KEYS * source.random() ** 5) * 7919 % KEYS


def change():
    k, dice = favourite(rand), rand.random()
    if dice < 0.05:
        return k, None
    if dice < 0.6 or k not in seeds:
        seeds[k] = next(serials)
    return k, document(seeds[k], next(serials))


def expected(k, version):
    at = bisect.bisect_right(history[k], version, key=lambda entry: entry[0])
    return history[k][at - 1][1] if at else None


caps = {}


def capped(name, cache, beside):
    node = Node(name, disk)
    node.cache, caps[node] = cache, MemoryCap(node, cache + beside)
    return node


def follower(name, relays, source=None):
    node = capped(name, CACHE, 128)
    node.relays = relays
    node.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
    # All share one disk, which a hundred scrubs would fill.
    node.args += ["--scrub-rate", 0]
    node.args += ["--cache-mb", CACHE, "--network-threads", 1, *(["--source", source.addr] if source else [])]
    return node


def watch_memory():
    while not done.wait(0.25):
        for cap in list(caps.values()):
            cap.sample()


done = threading.Event()
watcher = threading.Thread(target=watch_memory, daemon=True)
watcher.start()
primary = capped("primary", PRIMARY_CACHE, 512).init().primary("--cache-mb", PRIMARY_CACHE)
writer, size = Client(primary.port, 300), 0
for first in range(0, KEYS, 100):
    seeds.update({k: next(serials) for k in range(first, min(KEYS, first + 100))})
    batch = {k: document(seeds[k]) for k in range(first, min(KEYS, first + 100))}
    commit(writer, batch)
    size += sum(map(len, batch.values()))
say(f"loaded {size / 1e6:.0f} MB")
original = follower("original", False).start()
assert original.reaches(versions[-1], 300), original.tail()
say("seeded")


def copy_original(node, cleanly):
    if cleanly:
        original.stop()
    else:
        original.proc.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, original.proc.pid, os.WSTOPPED)
    sh("cp", "-r", "--reflink=always", original.dir, node.dir)
    original.start() if cleanly else original.proc.send_signal(signal.SIGCONT)
    return node


relays = [copy_original(follower(f"relay{n}", True, primary), True).start() for n in range(2)]
returning = []
for n in range(FOLLOWERS):
    for _ in range(rand.randrange(1, BETWEEN // 5)):
        commit(writer, dict(change() for _ in range(10)))
    assert original.reaches(versions[-1], 120), original.tail()
    source = primary if DIRECT else [primary, relays[n % 2], None][n % 3]
    returning.append(copy_original(follower(f"ship{n}", not source and n % 4 == 0, source), n % 10 == 0))
original.stop()
say(f"copied; {sum(len(each) > 1 for each in history.values())} keys have changed")

nodes, reads, waits, refusals = [primary, *relays, *returning], [], [], collections.Counter()
loaded = threading.Event()
loaded.set()


def write():
    while loaded.is_set():
        sent = time.time()
        commit(writer, dict([change()]))
        waits.append(time.time() - sent)
        time.sleep(max(0, sent + 1 / (BURST if sent % 15 < 3 else CALM) - time.time()))


def read(node, keys):
    reply = node.call("READ", *map(key, keys))
    if not isinstance(reply, list):
        refusals[reply.split()[0]] += 1
        return None
    reads.append((node.name, reply[0], reply[1], keys, list(map(checksum, reply[2]))))
    return reply[0]


def read_and_watch(some):
    own = random.Random()
    while loaded.is_set():
        for node in some:
            newest = versions[-1]
            version = read(node, [favourite(own) for _ in range(4)])
            # Its own word is not enough: it must also serve what was confirmed before it was asked.
            if version and node not in in_step and node.status().get("state") == "in_step":
                if node.reaches(newest, 2):
                    in_step[node] = time.time() - returned
        time.sleep(0.5)


def dead():
    return [node.name for node in nodes if node.proc.poll() is not None or caps[node].kills()]


in_step, returned = {}, time.time()
threads = [threading.Thread(target=write, daemon=True)]
threads[0].start()
time.sleep(5)
returned = time.time()
for node in returning:
    node.start(0)
threads += [threading.Thread(target=read_and_watch, args=[nodes[n::8]], daemon=True) for n in range(8)]
for thread in threads[1:]:
    thread.start()
while time.time() < returned + LIMIT and not until(lambda: set(returning) <= set(in_step), 10):
    say(
        f"{len(set(returning) & set(in_step))} in step; MiB of the primary {caps[primary].sample()},"
        f" of the relays {[caps[node].sample() for node in relays]},"
        f" of a ship {max(caps[node].sample() for node in returning)};"
        f" disk {shutil.disk_usage(disk).used >> 20} MiB; dead {dead()}"
    )
behind = [node.name for node in returning if node not in in_step]
time.sleep(setting("HOLD", 15))
behind += [
    node.name
    for node in nodes
    if node.name not in behind and not node.reaches(versions[-1], 0.1 if behind else 30)
]
assert dead() or all(thread.is_alive() for thread in threads)
loaded.clear()
for thread in threads:
    thread.join()
say("the load has stopped")

if PLANT:
    primary.call("COMMIT", "PUT", key(0), "planted")
last, deadline = primary.call("VERSION")[0], time.time() + 60
behind += [node.name for node in nodes if not node.reaches(last, deadline - time.time())]
changed = [k for k in range(KEYS) if len(history[k]) > 1]
for node in nodes:
    keys = range(KEYS) if node in (primary, returning[0]) else rand.sample(changed, min(200, len(changed)))
    for at in range(0, len(keys), 50):
        behind += [node.name] * (read(node, keys[at : at + 50]) != last)
statuses = [node.status() for node in nodes]
roots, killed = {status.get("root_hash") for status in statuses}, dead()
done.set(), watcher.join()
say("scanned")

wrong = [each[:4] for each in reads if each[4] != [expected(k, each[1]) for k in each[3]]]
served = collections.defaultdict(list)
for name, version, restore_id, *_ in reads:
    served[name, restore_id].append(version)
back = [name for name, seen in served.items() if seen != sorted(seen)]
times = sorted(in_step[node] for node in returning if node in in_step) or [0]
print(*wrong[:3], f"refused reads: {dict(refusals)}", sep="\n")
for field in ("snapshots_applied", "transfers_refused", "bodies_encoded", "fleet_bytes_received"):
    print(field, sum(status.get(field, 0) for status in statuses))
print(
    f"commits waited up to {max(waits):.1f} s;"
    f" in step after {times[len(times) // 2]:.0f} s, and {times[-1]:.0f} at most"
)
if folder := setting("RECORD", ""):
    subprocess.run(f"mkdir -p {folder} && cp {TMP}/*.log {folder}", shell=True)
for node in nodes:
    if node.name in killed + behind:
        print(node.name, node.tail(), sep="\n")
    node.kill()
sh("umount", disk), sh("umount", "-l", f"{TMP}/memory")
beside = [max(caps[node].peak_mb - node.cache for node in some) for some in ([primary], relays, returning)]
rig.finish(
    not (wrong or back or killed or behind) and len(roots) == 1,
    f"{len(reads)} reads of {sum(len(each[3]) for each in reads)} values: {len(wrong)} wrong,"
    f" {len(back)} went back, {len(roots)} roots, killed {killed}, behind {sorted(set(behind))};"
    f" MiB beside the cache of the primary, a relay and a ship: {beside}",
)
