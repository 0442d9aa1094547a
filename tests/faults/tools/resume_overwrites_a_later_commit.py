"""An import is stopped with Ctrl-C. Clients read records that it has committed, and change them with
acknowledged commits. Then the import is repeated with --resume, which "sends only the rest".

No client's commit may be undone. CONTROL=1 lets the import idle for 3 s before the Ctrl-C. The input is a
pipe only so that the moment of the Ctrl-C does not depend on the machine's speed.
"""
import json
import signal
import subprocess
import time

from faults import CONTROL
from rig import BIN, TMP, Node, finish, until

LINES = [json.dumps({"key": f"box/{n:06}", "value": "BOOKED"}) + "\n" for n in range(200_000)]
KEYS = [f"box/{n:06}" for n in range(0, 70_000, 100)]

primary = Node("primary").init().primary()
words = [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", f"{TMP}/notes"]
signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job would pass on SIG_IGN
importer = subprocess.Popen(words, stdin=subprocess.PIPE, text=True)
importer.stdin.write("".join(LINES[:100_000]))
importer.stdin.flush()
assert until(lambda: primary.call("READ", KEYS[-1])[2] == [b"BOOKED"], 30, 0.002)
time.sleep(3 * CONTROL)
importer.send_signal(signal.SIGINT)
importer.wait()

for key in KEYS:
    assert isinstance(primary.call("COMMIT", "IF", key, "BOOKED", "PUT", key, "LOADED"), int)

again = subprocess.run([*words, "--resume"], input="".join(LINES), capture_output=True, text=True)
assert again.returncode == 0, again.stderr
undone = primary.call("READ", *KEYS)[2].count(b"BOOKED")
finish(undone == 0, f"{undone} of {len(KEYS)} acknowledged commits are undone: {again.stderr.strip()}")
