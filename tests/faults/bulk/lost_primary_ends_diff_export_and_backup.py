"""diff, export and backup run on a group's primary, which is then switched, stopped or killed.

The group goes on, so each must finish, with the right output. Only a backup or an export to a pipe needs its
member to live. CONTROL=1 leaves the primary alone.
"""
import os
import signal
import subprocess

from faults import CONTROL
from group_rig import Group, command
from rig import BIN, TMP, Client, Node, finish, until

KEYS = 100_000
group = Group()


def fill():
    client = Client(group.primary().port)
    for start in range(0, KEYS, 10_000):
        pairs = [(b"ship/%07d" % n, os.urandom(200).hex()) for n in range(start, start + 10_000)]
        assert client("MSET", *[word for pair in pairs for word in pair]) == b"OK"


def begin(*words, file=None):
    """Returns the command once it has written a little, and cannot go on."""
    process = subprocess.Popen([BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    if file:
        assert until(lambda: os.path.exists(f"{file}.partial") or process.poll() is not None, 60, 0.001)
        process.send_signal(signal.SIGSTOP)
    else:
        process.stdout.peek(1)
    return process, file


def is_right(name, output):
    if not name.startswith("backup"):
        return output.count(b"\n") == len(set(output.splitlines())) == KEYS
    with open(f"{TMP}/copy", "wb") as copy:
        copy.write(output)
    return command("verify", copy.name)[0] == 0


def switch(node):
    assert isinstance(node.call("GROUP", "SWITCHOVER"), bytes)


fill()
assert command("backup", f"127.0.0.1:{group.primary().port}", f"{TMP}/before")[0] == 0
fill()
failures = []
for fault in (switch, Node.stop, Node.kill):
    assert group.whole()
    old = group.primary()
    address = f"127.0.0.1:{old.port}"
    running = {
        "diff": begin("diff", address, f"{TMP}/before"),
        "diff by a standby": begin("diff", f"127.0.0.1:{group.standbys()[0].port}", f"{TMP}/before"),
        "export": begin("export", address, f"{TMP}/all", file=f"{TMP}/all"),
        "backup": begin("backup", address, f"{TMP}/after", file=f"{TMP}/after"),
    }
    if fault is switch:
        running["backup to a pipe"] = begin("backup", address, "-")
    if not CONTROL:
        fault(old)
    for name, (process, file) in running.items():
        process.send_signal(signal.SIGCONT)
        output, said = process.stdout.read(), process.stderr.read().decode().strip()
        print(fault.__name__, name, said)
        if process.wait() != 0 or not is_right(name, open(file, "rb").read() if file else output):
            failures.append(f"{name} after a {fault.__name__}: exit {process.returncode}")
    if old.proc.poll() is not None:
        old.start()
finish(not failures, f"failed: {failures}")
