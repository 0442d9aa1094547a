"""diff is given a group's primary, and writes to a pipe. An operator moves the primary, with no fault.

Every member keeps running, so the diff must finish. CONTROL=1 does no switchover.
ON_STANDBY=1 gives it a standby, which fails less often.
"""
import os
import subprocess

from faults import CONTROL, start_group
from rig import BIN, TMP, Client, Node, finish, until

KEYS, ROUNDS = 300_000, 6
members = [Node(name) for name in "abc"]
find_primary = start_group(members)
client = Client(find_primary(30).port)


def fill(value):
    for start in range(0, KEYS, 10_000):
        reply = client("MSET", *[w for n in range(start, start + 10_000) for w in (b"ship/%07d" % n, value)])
        assert reply == b"OK", reply


fill("good")
subprocess.run([BIN, "backup", f"127.0.0.1:{find_primary(30).port}", f"{TMP}/backup"], check=True)
fill("bad")
version, failures = client("VERSION")[0], []
for _ in range(ROUNDS):
    assert all(member.reaches(version, 30) for member in members)
    primary = find_primary(30)
    given = next(m for m in members if m is not primary) if os.environ.get("ON_STANDBY") else primary
    assert until(lambda: all(m.status().get("state") in ("serving", "in_step") for m in members), 10)
    operator = Client(primary.port)
    diff = subprocess.Popen(
        [BIN, "diff", f"127.0.0.1:{given.port}", f"{TMP}/backup"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    lines = diff.stdout.read(1 << 20).count(b"\n")
    if not CONTROL:
        operator.send("GROUP", "SWITCHOVER")
    lines += diff.stdout.read().count(b"\n")
    if diff.wait() != 0 or lines != KEYS:
        failures.append(f"exit {diff.returncode} at {lines}: {diff.stderr.read().decode().strip()[-140:]}")
    if not CONTROL:
        assert isinstance(operator.reply(), bytes)
finish(not failures, f"{len(failures)} of {ROUNDS} diffs failed. {failures[:1]}")
