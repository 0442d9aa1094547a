"""A takeover must keep commit IDs. One sector of a standby's `ids.*` is damaged while it is stopped. It
rejoins and is made the primary, although the two other members hold every ID. A resend must then change
nothing. CONTROL=1 leaves the sector alone. Needs etcd on PATH.
"""
import glob
import os
import subprocess
import time

from faults import CONTROL, start_group
from rig import BIN, Node, finish, until

members = [Node(name) for name in "abc"]
leader = start_group(members)
a = leader(20)
b = next(m for m in members if m is not a)


def request(i):
    return ("COMMIT", "ID", f"id{i}", "SINCE", 1, "PUT", "k", i)


first = [a.call(*request(i)) for i in range(500)]
assert b.reaches(first[-1], 20)
b.stop()
if not CONTROL:
    with open(min(glob.glob(f"{b.dir}/ids.*")), "r+b") as ids:
        ids.seek(512), ids.write(os.urandom(512))
seen = len(open(b.log).read())
b.start(), time.sleep(4)
state = b.status()
until(
    lambda: subprocess.run(
        [BIN, "switchover", f"127.0.0.1:{a.port}", "--to", b.name], capture_output=True
    ).returncode
    == 0,
    15,
    1,
)
assert leader(20) is b
twice = sum(b.call(*request(i)) != first[i] for i in range(500))
told = [line for line in open(b.log).read()[seen:].splitlines() if " error " in line or " warning " in line]
finish(
    not twice,
    (
        f"{twice} of 500 resends ran again; the standby had said {state['state']} {state['state_reason']!r},"
        f" and logged {told}"
    ),
)
