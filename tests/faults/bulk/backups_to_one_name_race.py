"""Of three backups to one name, one exits 0 and leaves an unfinished file in place of a whole backup.

The first is under way. The second opens FILE.partial, and is held up for 5 s before its lock (by strace, as a
busy machine might). Meanwhile the first ends, and a third begins and is then killed. If any backup exited 0,
FILE must verify.
CONTROL=1 does not hold the second up. Needs strace.
"""
import atexit
import os
import signal
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

p = Node("p").init().primary()
for i in range(0, 10_000, 500):
    p.call("MSET", *[w for j in range(i, i + 500) for w in (f"k{j:06}", os.urandom(4000))])
path = f"{TMP}/backup"
command = [BIN, "backup", f"127.0.0.1:{p.port}", path]


def begin_and_pause():
    proc = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    atexit.register(proc.kill)
    assert until(
        lambda: os.path.exists(f"{path}.partial") and os.path.getsize(f"{path}.partial") > 0, 20, 0.001
    )
    proc.send_signal(signal.SIGSTOP)
    return proc


first = begin_and_pause()
delay = (
    []
    if os.environ.get("CONTROL")
    else ["strace", "-fo", f"{TMP}/trace", "-e", "trace=flock", "-e", "inject=flock:delay_enter=5s"]
)
second = subprocess.Popen(delay + command)
time.sleep(1)
first.send_signal(signal.SIGCONT)
assert first.wait() == 0
whole = os.path.getsize(path)
third = begin_and_pause()
third.kill()
code = second.wait()
verify = subprocess.run([BIN, "verify", path], capture_output=True, text=True)
print(verify.stderr.strip())
finish(
    verify.returncode == 0,
    (
        f"the first backup exits 0 with {whole} bytes, the second exits {code}; the file then has "
        f"{os.path.getsize(path)} bytes, and verify exits {verify.returncode}"
    ),
)
