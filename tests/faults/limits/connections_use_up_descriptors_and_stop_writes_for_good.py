"""A primary with a password has an open-file limit of $LIMIT (128) and $FOLLOWERS (16) followers, within its
cap on links. While commits go on, strangers with no password or token hold idle connections to its client and
fleet addresses, and dial again when one is closed, for 90 s at most. The node's caps must leave the store its
descriptors: once the strangers have left, it must take commits. CONTROL=1 leaves the strangers out.
"""
# Takes minutes
import json
import os
import random
import select
import socket
import subprocess
import threading
import time

from rig import TMP, Client, Err, Node, finish, until

LIMIT, FOLLOWERS = int(os.environ.get("LIMIT", 128)), int(os.environ.get("FOLLOWERS", 16))
open(f"{TMP}/password", "w").write("a-password\n")
primary, popen = Node("primary").init(), subprocess.Popen
primary.status = lambda: "NOAUTH" in primary.call("PING")
subprocess.Popen = lambda words, **rest: popen(["prlimit", f"--nofile={LIMIT}:{LIMIT}", *words], **rest)
primary.primary("--password-file", f"{TMP}/password", "--cache-mb", 32)
subprocess.Popen = popen
for i in range(FOLLOWERS):
    Node(f"f{i}").follower(primary.addr, "--source", primary.addr, "--cache-mb", 16)
client = Client(primary.port)
client("AUTH", "a-password")
assert until(lambda: json.loads(client("STATUS"))["direct_followers"] == FOLLOWERS, 30)


def stranger(port, count):
    held = []
    while not over.is_set():
        for sock in select.select(held, [], [], 0.01)[0]:
            held.remove(sock)
            sock.close()
        for _ in range(min(8, count - len(held))):
            try:
                held.append(socket.create_connection(("127.0.0.1", port), 1))
            except OSError:
                break
        time.sleep(0.02)
    for sock in held:
        sock.close()


over, began, reply = threading.Event(), time.time(), 0
if not os.environ.get("CONTROL"):
    for port, count in ((primary.port, LIMIT // 2 + 16), (primary.fleet, LIMIT // 8)):
        threading.Thread(target=stranger, args=(port, count), daemon=True).start()
while time.time() < began + 90 and not isinstance(reply, Err):
    reply = client("COMMIT", "PUT", f"k{random.randrange(1000)}", os.urandom(100))
    time.sleep(0.05)
took = time.time() - began
over.set()
time.sleep(15)
reply, status = client("COMMIT", "PUT", "a", "1"), json.loads(client("STATUS"))
print(
    f"15 s after the strangers left: {len(os.listdir(f'/proc/{primary.proc.pid}/fd'))} descriptors open;"
    f" {reply}"
)
finish(
    isinstance(reply, int),
    f"the primary is {status['state']} after {took:.0f} s with a limit of {LIMIT} files",
)
