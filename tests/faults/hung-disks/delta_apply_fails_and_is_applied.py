"""`delta apply --timeout 2s` meets a follower whose disk is 5 s late with its syncs.

If the command fails, either the follower should stay where it was, or the command should say that it may yet
apply the file. The disk is a FUSE mount in a namespace of the script's own, so it needs root. CONTROL=1
leaves the slow syncs out.
"""
import subprocess
import threading

from faults import CONTROL, Link, own_mounts, put

own_mounts()
from hanging_disk import hang, mount
from rig import BIN, TMP, Node, finish

disk = mount()


def run(*words):
    return subprocess.run([BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


primary, ship = Node("primary").init().primary(), Node("ship")
ship.dir = f"{disk}/ship"
link = Link(primary)
ship.follower(link.addr)
assert ship.reaches(put(primary, "cargo", 1), 20)
link.cut = True
last = put(primary, "cargo", 2)
here, there = f"127.0.0.1:{primary.port}", f"127.0.0.1:{ship.port}"
assert run("delta", "ticket", there, f"{TMP}/ticket").returncode == 0
assert run("delta", "make", here, f"{TMP}/ticket", f"{TMP}/delta").returncode == 0
hang("" if CONTROL else "syncs")
threading.Timer(5, hang, [""]).start()
done = run("delta", "apply", there, f"{TMP}/delta", "--timeout", "2s")
applied = bool(ship.reaches(last, 10))
again = run("delta", "apply", there, f"{TMP}/delta")
print("run again:", again.returncode, again.stdout.strip())
finish(
    applied == (done.returncode == 0) or " may " in done.stdout,
    f"exit {done.returncode}, {done.stdout.strip()!r}; the file was applied: {applied}",
)
