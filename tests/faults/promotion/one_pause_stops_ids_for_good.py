"""Under --sync-followers 1, on loopback, eight clients make about 90 commits a second with an ID and no
SINCE. The follower is paused for 2.5 s a few times; one pause does it in half of the runs. After 33 s without
a fault, the primary is lost and the follower promoted. The commits of the last 2 s must get their first
answers. CONTROL=1 leaves the pauses out.
"""
import contextlib
import itertools
import os
import signal
import threading
import time

from faults import CONTROL, promote, put, read
from rig import Client, Node, finish

p = Node("p").init().primary("--sync-followers", 1)
heir = Node("heir").follower(p.addr)
put(p, "k", "v")
acknowledged = []


def write(number):
    client = Client(p.port)
    with contextlib.suppress(OSError):
        for n in itertools.count():
            words = ["COMMIT", "ID", f"{number}-{n}", "PUT", f"box/{number}/{n}", "loaded"]
            version = client(*words)
            assert isinstance(version, int), version
            acknowledged.append((time.time(), words, version))
            time.sleep(0.05 + number * 0.003)


for number in range(8):
    threading.Thread(target=write, args=[number], daemon=True).start()
for _ in range(0 if CONTROL else int(os.environ.get("PAUSES", 6))):
    time.sleep(0.5)
    heir.proc.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    heir.proc.send_signal(signal.SIGCONT)
time.sleep(float(os.environ.get("QUIET", 33)))
lost = time.time()
p.kill()
code, said = promote(heir)
assert code == 0, said
read(heir.primary(), "k")
last = [(words, version) for when, words, version in acknowledged if when > lost - 2]
assert last
twice = sum(heir.call(*words) != version for words, version in last)
finish(twice == 0, f"{twice} of the last {len(last)} acknowledged commits were applied again")
