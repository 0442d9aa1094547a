"""A standby is mending rotted pages when the primary's machine is lost. The other standby is sound but a few
commits behind. Between them they hold every commit and every page, so one should take over.
CONTROL=1 lets the repair end first.
"""
import os
import signal
import time

from group_rig import Group
from rig import Client, encode, finish, until

group = Group(options=("--cache-mb", 16, "--scrub-rate", 0))
primary, (mending, sound) = group.primary(), group.standbys()
client = Client(primary.port)
for at in range(0, 1000000, 10000):  # IDs, as after a minute of 15,000 a second.
    client.sock.sendall(
        b"".join(
            encode(["COMMIT", "ID", n, "SINCE", 1, "PUT", f"k{n % 5000}", n]) for n in range(at, at + 10000)
        )
    )
    version = [client.reply() for _ in range(10000)][-1]
assert mending.reaches(version, 30)
mending.stop()
size = os.path.getsize(f"{mending.dir}/data")
with open(f"{mending.dir}/data", "r+b") as data:
    for at in range(0, size, 2048):
        data.seek(at + 1000)
        data.write(os.urandom(16))


def copies():
    return (lambda s: s.get("deltas_applied", 0) + s.get("snapshots_applied", 0))(mending.status())


def has_majority():
    status = primary.status()
    row = next(row for row in status["members"] if row["name"] == mending.name)
    return status["state"] == "serving" and row["counts"] and row.get("reachable")


mending.start()
assert until(has_majority, 20, 0.005), primary.tail()
sound.proc.send_signal(signal.SIGSTOP)
for n in range(3):
    assert isinstance(client("COMMIT", "PUT", f"scan/{n}", os.urandom(4 << 20)), int)
mending.call("RANGE", "", "", "LIMIT", 10000)
assert until(copies, 20, 0.001), mending.tail()
if os.environ.get("CONTROL"):
    time.sleep(5)
primary.kill()
sound.proc.send_signal(signal.SIGCONT)
heir = group.primary(30)
group.describe()
print(mending.tail())
finish(
    bool(heir),
    "a standby took over" if heir else "no takeover in 30 s, with two of three members and etcd up",
)
