"""While commits wait 40 s for a paused follower, the primary refuses or closes pipelines that it should only
pause.

With `--sync-followers 1` and default limits, the follower is paused for 40 s. Meanwhile 40 clients each send
two commits of 15 MB, and read the replies. (MODE=plain: one client sends 20,000 small commits. MODE=ended: it
sends 100 and shuts its sending side.) Every commit should get its version. CONTROL=1 pauses the follower for
10 s.
"""
import os
import signal
import socket
import threading
import time

from rig import Client, Node, finish

mode = os.environ.get("MODE", "large")
clients, commits, size = {"large": (40, 2, 15_000_000), "plain": (1, 20_000, 1000), "ended": (1, 100, 10)}[
    mode
]
p = Node("p").init().primary("--sync-followers", 1)
f = Node("f").follower(p.addr)
assert isinstance(p.call("COMMIT", "PUT", "first", "v"), int)
f.proc.send_signal(signal.SIGSTOP)
value, outcomes, began = b"v" * size, [], time.time()


def load(n):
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
            outcomes.append(
                "version" if isinstance(reply, int) else f"{reply[:60]} (after {time.time() - began:.0f} s)"
            )
    except OSError:
        outcomes.append(f"closed (after {time.time() - began:.0f} s)")


threads = []
for n in range(clients):
    threads.append(threading.Thread(target=load, args=(n,)))
    threads[-1].start()
    time.sleep(0.1)
time.sleep(began + (10 if os.environ.get("CONTROL") else 40) - time.time())
f.proc.send_signal(signal.SIGCONT)
for thread in threads:
    thread.join()
print({outcome: outcomes.count(outcome) for outcome in set(outcomes)})
made = outcomes.count("version")
finish(made == clients * commits, f"{made} of {clients * commits} commits got a version")
