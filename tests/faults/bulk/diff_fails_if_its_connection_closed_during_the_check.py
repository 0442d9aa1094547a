"""diff first reads the whole backup, which for 200 GB takes many minutes. A pause of the process stands in
for that here. Meanwhile an operator moves the group's primary, or with HOW=idle the node's --idle-timeout
passes. The diff must finish. CONTROL=1 has the same pause, with neither.
"""
import glob
import os
import signal
import subprocess
import time

from faults import CONTROL, put
from group_rig import Group, command
from rig import BIN, TMP, Node, finish, until

IDLE = os.environ.get("HOW") == "idle"
group = None if IDLE else Group()
p = Node("p").init().primary("--idle-timeout", "1h" if CONTROL else "2s") if IDLE else group.primary()
for n in range(100):
    put(p, f"scan/{n}", os.urandom(1 << 20))
put(p, "ship/7", "good")
address, backup = f"127.0.0.1:{p.port}", f"{TMP}/backup"
assert command("backup", address, backup)[0] == 0
put(p, "ship/7", "bad")


def has_backup_open():
    try:
        return any(os.path.realpath(each) == backup for each in glob.glob(f"/proc/{diff.pid}/fd/*"))
    except OSError:  # it closed a descriptor meanwhile
        return False


diff = subprocess.Popen([BIN, "diff", address, backup], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
assert until(has_backup_open, 10, 0.001)
diff.send_signal(signal.SIGSTOP)
if group and not CONTROL:
    assert command("switchover", address)[0] == 0 and group.whole()
time.sleep(5)
diff.send_signal(signal.SIGCONT)
out, said = diff.communicate()
finish(
    diff.returncode == 0 and out == b'{"key":"ship/7","value":"good"}\n',
    f"exit {diff.returncode}, {len(out)} bytes: {said.decode().strip()[-150:]}",
)
