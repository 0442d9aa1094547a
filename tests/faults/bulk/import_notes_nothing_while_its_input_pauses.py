"""An import notes once a second what the primary has acknowledged, and --resume sends only the rest.

The input gives 4 MiB and then pauses. Five seconds after the primary has those records, a client changes the
first of them, and the import is killed. --resume must not send that record again. CONTROL=1 keeps the input
flowing instead.
"""
import os
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

KEYS = 150_000
primary = Node("primary").init().primary()
data = b"".join(b'{"key":"ship/%06d","value":"imported %s"}\n' % (n, b"." * 80) for n in range(KEYS))
command = [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", f"{TMP}/notes"]

first = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
first.stdin.write(data[: 4 << 20])
assert until(lambda: primary.call("READ", "ship/030000")[2][0], 10)
for block in range(4, 14):
    time.sleep(0.5)
    if os.environ.get("CONTROL"):
        first.stdin.write(data[block << 20 : (block + 1) << 20])
assert isinstance(primary.call("COMMIT", "PUT", "ship/000000", "changed since"), int)
first.terminate()
first.wait()

done = subprocess.run([*command, "--resume"], input=data, capture_output=True)
value = primary.call("READ", "ship/000000")[2][0]
finish(
    done.returncode == 0 and value == b"changed since",
    f"exit {done.returncode}, '{done.stderr.decode().strip()}'; the later commit's key reads {value[:13]}",
)
