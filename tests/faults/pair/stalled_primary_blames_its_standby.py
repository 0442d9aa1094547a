"""A pair's primary stands still for 2 s, five times, as on a busy machine. Its standby is sound, so every
commit must be acknowledged, those that were under way included. CONTROL=1 leaves the stalls out.
"""
import signal
import threading
import time

from faults import CONTROL
from pair_rig import Site, must

site = Site()
site.wiring.round_trip = 0.05
replies, stalled = [], threading.Event()


def write():
    while not stalled.is_set():
        replies.append(site.send(site.first))


writer = threading.Thread(target=write)
writer.start()
for _ in range(0 if CONTROL else 5):
    time.sleep(0.5)
    site.first.proc.send_signal(signal.SIGSTOP)
    time.sleep(2)
    site.first.proc.send_signal(signal.SIGCONT)
time.sleep(0.5)
stalled.set()
writer.join()
refused = [reply for reply in replies if not isinstance(reply, int)]
must(not refused, f"{len(refused)} of {len(replies)} commits were refused: {refused[:1]}")
site.finish()
