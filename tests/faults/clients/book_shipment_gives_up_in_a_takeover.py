"""examples/clients/book_shipment.py books slots through a group while the primary loses its standbys for 2 s.

docs/group.md says that a commit can then end in TIMEOUT and may have been made, and to send it again "as
book_shipment.py does". The example says that exit code 1 means that another booking has the slot. Every slot
here is booked once, so every run must exit with 0. Needs etcd on PATH, and redis-py. CONTROL=1 leaves the
pause out.
"""
import atexit
import os
import shutil
import signal
import subprocess
import sys
import time

from rig import TMP, Node, finish, free_port, until

PYTHON = next(
    p
    for p in (os.environ.get("EXAMPLE_PYTHON", sys.executable), shutil.which("python3", path=os.defpath))
    if subprocess.run([p, "-c", "import redis"], capture_output=True).returncode == 0
)
url, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
etcd = subprocess.Popen(
    [
        "etcd",
        "--data-dir",
        f"{TMP}/etcd",
        "--listen-client-urls",
        url,
        "--advertise-client-urls",
        url,
        "--listen-peer-urls",
        peer,
        "--initial-advertise-peer-urls",
        peer,
        "--initial-cluster",
        f"default={peer}",
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
atexit.register(etcd.kill)
group = ["--etcd", url, "--group", "north"]
members = [Node("hq1").init().primary(*group)]
members += [Node(name).primary(*group, "--key-file", f"{TMP}/primary.key") for name in ("hq2", "hq3")]
where = "north@" + ",".join(f"127.0.0.1:{m.port}" for m in members)


def primary():
    return next(
        (
            m
            for m in members
            if (r := m.call("ROLE"))[0] == b"master"
            and len(r[2]) == 2
            and isinstance(m.call("COMMIT", "PUT", "probe", "1"), int)
        ),
        None,
    )


# The interpreter is started beforehand, so that the unchanged example begins at a known moment.
LAUNCH = (
    "import redis, runpy, sys; print(flush=True); input(); sys.argv.pop(0); runpy.run_path(sys.argv[0],"
    " run_name='__main__')"
)
time.sleep(5)
failed = booked_anyway = 0
for slot in range(5):
    assert (leader := until(primary, 30))
    time.sleep(1)
    example = subprocess.Popen(
        [PYTHON, "-c", LAUNCH, "examples/clients/book_shipment.py", where, str(slot), f"TW-{slot}"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    example.stdout.readline()
    # The example asks the first member first.
    if leader is not members[0]:
        leader.call("GROUP", "SWITCHOVER", "hq1")
        assert until(lambda: primary() is members[0], 30)
    paused = [] if os.environ.get("CONTROL") else members[1:]
    for member in paused:
        member.proc.send_signal(signal.SIGSTOP)
    print(file=example.stdin, flush=True)
    time.sleep(2)
    for member in paused:
        member.proc.send_signal(signal.SIGCONT)
    said = example.communicate(timeout=60)[0].strip()
    holder = until(primary, 30).call("READ", f"slot/{slot}")[2][0]
    print(f"slot {slot}: exit {example.returncode}, holder {holder}, said {said[-150:]!r}")
    failed += example.returncode != 0
    booked_anyway += example.returncode != 0 and holder == f"TW-{slot}".encode()
finish(
    failed == 0,
    (
        f"{failed} of 5 bookings exited with 1 (another has the slot), and {booked_anyway} of those have the"
        " slot"
    ),
)
