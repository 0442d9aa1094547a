"""While commits wait for 40 s, the primary refuses or closes pipelines that it should only pause.

With default limits, a single primary's disk is frozen and a pair's standby is paused. Meanwhile 40 clients of
each send two commits of 15 MB, and read the replies. (MODE=plain: one client sends 20,000 small commits.
MODE=ended: it sends 100 and shuts its sending side.) Every commit should get its version, or from the pair an
error that names the standby. CONTROL=1 holds them up for 10 s.
"""
# Takes minutes
from faults import CONTROL, Disk, own_mounts, put

own_mounts()
import itertools
import os
import signal
import socket
import threading
import time

from group_rig import Pair
from rig import Client, Node, finish

mode = os.environ.get("MODE", "large")
clients, commits, size = {"large": (40, 2, 15_000_000), "plain": (1, 20_000, 1000), "ended": (1, 100, 10)}[
    mode
]
disk = Disk("disk", 4000)
put(single := Node("single", disk.root).init().primary(), "first", "v")
paired, standby = Pair(options=()).members
standby.proc.send_signal(signal.SIGSTOP)
value, outcomes, began = b"v" * size, [], time.time()


def load(p, n):
    c = Client(p.port, 100)

    def send():
        try:
            for i in range(commits):
                c.send("COMMIT", "PUT", f"k{n}" if mode == "large" else f"k{i}", value)
            if mode == "ended":
                c.sock.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    threading.Thread(target=send, daemon=True).start()
    try:
        for _ in range(commits):
            reply = c.reply()
            right = isinstance(reply, int) or f"for want of {standby.name}" in reply
            outcomes.append("right" if right else f"{reply[:60]} (after {time.time() - began:.0f} s)")
    except OSError:
        outcomes.append(f"closed (after {time.time() - began:.0f} s)")


threads = []
with disk.frozen():
    for p, n in itertools.product((paired, single), range(clients)):
        threads.append(threading.Thread(target=load, args=(p, n)))
        threads[-1].start()
        time.sleep(0.1)
    time.sleep(10 if CONTROL else 40)
standby.proc.send_signal(signal.SIGCONT)
for thread in threads:
    thread.join()
print({outcome: outcomes.count(outcome) for outcome in set(outcomes)})
made = outcomes.count("right")
finish(made == 2 * clients * commits, f"{made} of {2 * clients * commits} commits got a right answer")
