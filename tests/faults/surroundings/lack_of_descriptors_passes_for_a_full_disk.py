"""A primary can open no more files. It must say so, and not that its disk is full, must keep a pin, and must
go on once it can. CONTROL=1 leaves its limit alone.
"""
import json
import os
import resource
import time

from faults import CONTROL
from rig import Client, Node, finish, until

primary = Node("primary").init().primary("--cache-mb", 16)
client = Client(primary.port)


def overwrite(keys):
    for key in range(keys):
        if not isinstance(reply := client("COMMIT", "PUT", key % 30, os.urandom(1 << 20)), int):
            break
    return reply


overwrite(30)
pinned = client("PIN", 600_000)[0]
overwrite(60)
usual = resource.prlimit(primary.proc.pid, resource.RLIMIT_NOFILE)
if not CONTROL:
    resource.prlimit(primary.proc.pid, resource.RLIMIT_NOFILE, (3, usual[1]))
    end = time.time() + 4
    while (refusal := overwrite(200)) and time.time() < end:
        pass
    assert refusal.startswith("NOSPACE") and "full" not in refusal, refusal
reason = json.loads(client("STATUS"))["state_reason"]
resource.prlimit(primary.proc.pid, resource.RLIMIT_NOFILE, usual)
assert until(lambda: isinstance(overwrite(1), int), 20)
kept = isinstance(client("AT", pinned, "READ", 0), list)
finish(
    kept and (CONTROL or "descriptors" in reason) and "is full" not in open(primary.log).read(),
    f"the pin was kept: {kept}; status said: {reason}",
)
