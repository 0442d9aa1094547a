"""With --sync-followers 1, a holder of a token confirms a commit and has no data at all. The commit must go
on waiting. CONTROL=1 confirms nothing.
"""
import glob
import struct
import time

from faults import CONTROL
from rig import Client, Node, finish
from wire import call_as_relay, number, progress, send

primary = Node("primary").init().primary("--sync-followers", 1)
link = call_as_relay(primary, "relay")
client = Client(primary.port, 1)
client.send("COMMIT", "PUT", "cargo", "aboard")
time.sleep(1)
# A relay has the point from its steps. The witness is the shorter way to it.
witness = open(glob.glob(f"{primary.state}/*.witness")[0], "rb").read()
newest = max(range(0, len(witness), 4096), key=lambda slot: struct.unpack_from("<Q", witness, slot + 12))
held = bytes(16) if CONTROL else witness[newest + 44 : newest + 60]
for _ in range(10):
    send(link, b"\x09" + number(1) + number(5) + b"relay" + progress(1, held))  # Confirmations
    time.sleep(0.3)
try:
    reply = client.reply()
except OSError:
    reply = None
finish(reply is None, f"the reply to a commit that no follower holds is {reply}")
