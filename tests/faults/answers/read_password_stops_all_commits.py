"""A client with only the read password sends WATCH, and then a transaction of reads that take long.

A transaction of reads runs beside commits, but with a WATCH it runs in the writer, where only the keys that
it scans are limited. These SCANs visit no key, so the database may be empty: their time goes into their
patterns.

A client that may not write must not hold up those that may. No commit may wait 5 s; refusing the transaction
is right too.
CONTROL=1 leaves the WATCH out.
"""
# Needs idle cores
import os
import threading
import time
from contextlib import suppress

from rig import TMP, Client, Node, encode, finish, until

for name in "full", "read":
    open(f"{TMP}/{name}", "w").write(name)
node = Node("hq").init()
node.args = ["primary", "--password-file", f"{TMP}/full", "--read-password-file", f"{TMP}/read"]
node.start(wait=0)
assert until(lambda: node.call("PING").startswith("NOAUTH"), 30)
writer, reader = Client(node.port, 200), Client(node.port, 200)
assert writer("AUTH", "full") == reader("AUTH", "read") == b"OK"
assert reader("SET", "slot/1", "x").startswith("READONLY")

scan = ["SCAN", 0, "MATCH", b"[" + b"\x01-\xff" * 1300 + b"]"]
requests = [["WATCH", "slot/1"]] * (not os.environ.get("CONTROL")) + [["MULTI"], *[scan] * 30_000, ["EXEC"]]


def read():
    with suppress(OSError):
        reader.sock.sendall(b"".join(map(encode, requests)))
        for _ in requests:
            reader.reply()


reading, longest = threading.Thread(target=read), 0
reading.start()
while reading.is_alive():
    began = time.time()
    assert writer("SET", "slot/2", "TW-1") == b"OK"
    longest = max(longest, time.time() - began)
    time.sleep(0.01)
finish(longest < 5, f"a commit waited {longest:.1f} s")
