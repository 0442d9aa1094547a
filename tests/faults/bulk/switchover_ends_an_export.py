"""An export to a pipe runs on a group's primary, and an operator moves the primary, with no fault.

The node keeps running and keeps the pinned version, so the export must finish: a pipe cannot be resumed.
CONTROL=1 does no switchover.
"""
import subprocess

from faults import CONTROL, start_group
from rig import BIN, Client, Node, finish, until

KEYS, ROUNDS = 1_000_000, 6
members = [Node(name) for name in "abc"]
find_primary = start_group(members)
client = Client(find_primary(30).port)
for start in range(0, KEYS, 10_000):
    reply = client("MSET", *[w for n in range(start, start + 10_000) for w in (b"ship/%07d" % n, b"v" * 20)])
    assert reply == b"OK", reply
version = client("VERSION")[0]

failures = []
for _ in range(ROUNDS):
    assert all(member.reaches(version, 30) for member in members)
    primary = find_primary(30)
    assert until(lambda: isinstance(primary.call("VERSION"), list), 10)
    operator = Client(primary.port)
    export = subprocess.Popen(
        [BIN, "export", f"127.0.0.1:{primary.port}"], stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    lines = export.stdout.read(1 << 20).count(b"\n")
    if not CONTROL:
        operator.send("GROUP", "SWITCHOVER")
    lines += export.stdout.read().count(b"\n")
    if export.wait() != 0 or lines != KEYS:
        failures.append(
            f"exit {export.returncode} at {lines}: {export.stderr.read().decode().strip()[-140:]}"
        )
    if not CONTROL:
        assert isinstance(operator.reply(), bytes)
finish(not failures, f"{len(failures)} of {ROUNDS} exports failed. {failures[:1]}")
