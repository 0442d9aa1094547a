"""An import's link stalls under a commit, and the import gives up. It is run again without --resume, which
"shuts out the failed one's commits that are still on their way". A key's last record must win.

The input books 100 slots if they are free, and cancels the bookings further down. The link delivers the first
run's commit once the second run is done, as TCP does after an outage.

CONTROL=1 books without the condition.
"""
import socket
import subprocess
import threading
import time

from faults import CONTROL
from rig import BIN, TMP, Node, finish, free_port

primary = Node("primary").init().primary()
condition = "" if CONTROL else ',"if_absent":true'
with open(f"{TMP}/slots.jsonl", "w") as file:
    file.writelines(f'{{"key":"slot/{n:03}","value":"booked"{condition}}}\n' for n in range(100))
    file.writelines(f'{{"key":"slot/{n:03}","deleted":true}}\n' for n in range(100))

server = socket.create_server(("127.0.0.1", free_port()))
stalled, mended = threading.Event(), threading.Event()


def carry(source, target):
    while data := source.recv(1 << 20):
        if b"COMMIT" in data and not stalled.is_set():
            stalled.set()
            mended.wait()
        target.sendall(data)


def link():
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", primary.port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=link, daemon=True).start()
threading.excepthook = lambda _: None
command = [BIN, "import", "%s:%d" % server.getsockname(), f"{TMP}/slots.jsonl", "--state-dir", f"{TMP}/notes"]
first = subprocess.run([*command, "--timeout", "2s"]).returncode
second = subprocess.run(command).returncode
assert stalled.is_set() and first != 0 and second == 0
version, _, before, _ = primary.call("RANGE", "", "")
mended.set()
time.sleep(2)
later, _, after, _ = primary.call("RANGE", "", "")
finish(
    later == version and not before and not after,
    f"the second import exited 0 at version {version} with {len(before) // 2} slots booked; with no command"
    f" running,"
    f" the primary then went to version {later}, and {len(after) // 2} cancelled bookings are back",
)
