"""The node keeps an export's version for --pin after the export stops, and --resume works within that time.

An export with --pin 20s is killed 4.5 s after it began, and resumed 17 s later. Its output is held up by
stopping the process's disk writes with strace, so that a small database lasts that long. CONTROL=1 resumes
after 10 s.
"""
import os
import signal
import subprocess
import time

from rig import BIN, TMP, Client, Node, finish

KEYS = 300_000
primary = Node("primary").init().primary()
client = Client(primary.port)
for batch in range(0, KEYS, 5000):
    client("MSET", *[word for n in range(batch, batch + 5000) for word in (b"ship/%06d" % n, b"%d" % n)])
command = [BIN, "export", f"127.0.0.1:{primary.port}", "--output", f"{TMP}/all.jsonl", "--pin", "20s"]

slow = subprocess.Popen(
    [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "-e",
        "trace=write",
        "-P",
        f"{TMP}/all.jsonl.partial",
        "-e",
        "inject=write:delay_enter=200000",
        *command,
    ],
    start_new_session=True,
)
time.sleep(4.5)
assert slow.poll() is None and os.path.exists(f"{TMP}/all.jsonl.resume")
os.killpg(slow.pid, signal.SIGKILL)
slow.wait()
client("SET", "later", "commit")
wait = 10 if os.environ.get("CONTROL") else 17
time.sleep(wait)
done = subprocess.run([*command, "--resume"], capture_output=True, text=True)
finish(
    done.returncode == 0,
    f"--pin 20s, resumed {wait} s after the stop: exit {done.returncode}; {done.stderr.strip()}",
)
