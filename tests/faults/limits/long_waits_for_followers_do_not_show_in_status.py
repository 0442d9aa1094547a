"""The round trip between a pair's members grows to 6 s. Commits arrive 20 times a second. Whenever none that
was sent in the last 3 s has been acknowledged, `state_reason` must say why. CONTROL=1 cuts the link instead.
"""
import itertools
import threading
import time

from faults import CONTROL
from pair_rig import Site
from rig import Client, finish


def write():
    while True:
        sent.append(time.time())
        client.send("COMMIT", "PUT", "a", len(sent))
        time.sleep(0.05)


def take_replies():
    for index in itertools.count():
        if isinstance(client.reply(), int):
            made.append(sent[index])


site = Site()
client, sent, made = Client(site.first.port, 60), [], [time.time()]
threading.excepthook = lambda _: None
for work in write, take_replies:
    threading.Thread(target=work, daemon=True).start()
for _ in range(60):
    site.wiring.round_trip += 0.1
    time.sleep(0.3)
if CONTROL:
    site.wiring.cut()
    time.sleep(3)
late = told = 0
for _ in range(100):
    if time.time() - made[-1] > 3:
        late += 1
        status = site.first.status()
        in_figures = status["group"]["commit_wait_ms"] > 2000 or not status["group"]["has_majority"]
        told += bool(status["state_reason"]) and in_figures
    time.sleep(0.2)
print(f"{len(made) - 1} of {len(sent)} commits were acknowledged; log: {site.first.tail(1)}")
finish(
    late > 0 and told >= 0.9 * late,
    f"commits were over 3 s late in {late} samples, and status told of it in {told}",
)
