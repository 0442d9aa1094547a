"""A single primary is killed, and the last record of its log is damaged. A follower holds that commit. The
primary is started as the first member of a group, and when that gets nowhere, as a single primary again,
which mends such a log.
CONTROL=1 starts it as a single primary first.
"""
import os
import time

from group_rig import Group
from rig import Node, finish

primary = Node("m1").init().primary()
follower = Node("depot").follower(primary.addr)
version = primary.call("COMMIT", "PUT", "cargo", b"Z" * 2000)
assert follower.reaches(version, 10)
time.sleep(2.5)
primary.kill()
with open(max(f"{primary.dir}/{n}" for n in os.listdir(primary.dir) if n.startswith("log.")), "r+b") as log:
    log.seek(log.read().rindex(b"Z" * 2000) + 500)
    log.write(os.urandom(512))
if not os.environ.get("CONTROL"):
    group = Group(0)
    group.enlist(primary), group.enlist(Node("m2"))
    if not group.primary(10):
        group.describe()
        primary.stop()
if primary.proc.poll() is not None:
    primary.primary()
served = primary.reaches(version, 10)
print(primary.tail(1))
finish(
    bool(served),
    (
        "it serves the commit"
        if served
        else f"it neither founds a group nor runs alone (exit {primary.proc.poll()})"
    ),
)
