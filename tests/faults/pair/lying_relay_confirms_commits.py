"""The standby is paused. A holder of a token has no data, and claims to hold a commit that is under way. That
commit must not be acknowledged, nor any other. CONTROL=1 claims nothing.
"""
import glob
import os
import signal
import struct
import time

from faults import CONTROL
from pair_rig import Site, must
from rig import Client, Err
from wire import call_as_relay, progress, report, reports, send

site = Site()
link = call_as_relay(site.first, "relay")
version = site.commit(site.first)
time.sleep(1)
# A relay has the epoch from its steps. The witness is the shorter way to it.
witness = open(glob.glob(f"{site.first.state}/*.witness")[0], "rb").read()
newest = max(range(0, len(witness), 4096), key=lambda slot: struct.unpack_from("<Q", witness, slot + 12))
epoch = witness[newest + 44 : newest + 52]
assert any(epoch)
site.standby.proc.send_signal(signal.SIGSTOP)
# Its threads run on until one of them has taken the signal.
os.waitid(os.P_PID, site.standby.proc.pid, os.WSTOPPED)
client = Client(site.first.port)
client.send("COMMIT", "PUT", "cargo", "aboard")
held = bytes(16) if CONTROL else epoch + struct.pack("<Q", version + 1)
for _ in range(10):
    send(link, reports([report(1, b"relay").replace(progress(1), progress(1, held))]))
    time.sleep(0.1)
must(isinstance(reply := client.reply(), Err), f"a commit that no standby holds got {reply}")
must(not site.offer(site.first), "later commits were acknowledged")
site.finish()
