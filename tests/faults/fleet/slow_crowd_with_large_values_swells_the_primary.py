"""Slow followers join one after another while values of 8 MB are overwritten, and the primary then restarts.
Its memory should stay within 256 MB beyond its cache throughout. CONTROL=1 leaves the followers out.
"""
import os
import time

from faults import CONTROL, read
from rig import Node, finish

CACHE_MB, VALUE, KEYS = 64, 8_000_000, 16
primary = Node("primary").init().primary("--cache-mb", CACHE_MB)
read(primary, "k")
for i in range(KEYS):
    assert primary.call("SET", f"k{i:05}", os.urandom(VALUE)) == b"OK"
for i in range(24):
    if not CONTROL:
        slow = ("--cache-mb", 16, "--max-rate", "500kB" if i % 2 else "200kB")
        Node(f"ship{i}").follower(primary.addr, "--source", primary.addr, *slow)
    for key in range(4):
        assert primary.call("SET", f"k{(4 * i + key) % KEYS:05}", os.urandom(VALUE)) == b"OK"
    time.sleep(0.5)
time.sleep(15)
peaks = [primary.rss_mb("VmHWM")]
primary.stop()
primary.start()
time.sleep(10)
peaks.append(primary.rss_mb("VmHWM"))
finish(max(peaks) <= CACHE_MB + 256, f"it peaked at {peaks} MB, before and after the restart")
