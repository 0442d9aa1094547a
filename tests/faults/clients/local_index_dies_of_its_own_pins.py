"""examples/clients/local_index.py follows a primary with default settings while bookings are updated
steadily.

Whenever a round has more than one page, follow_changes.py takes a pin of 60 s, which it needs for
milliseconds. The pins pile up until PIN answers NOSPACE, which the example does not handle. It must keep
running, and end level with the primary, and another client's PIN must work meanwhile. Needs redis-py.
CONTROL=1 updates so few bookings that no round has two pages.
"""
# Takes minutes
# Needs idle cores
import atexit
import json
import os
import random
import shutil
import subprocess
import sys
import time

from rig import TMP, Client, Err, Node, finish, until

PYTHON = next(
    p
    for p in (os.environ.get("EXAMPLE_PYTHON", sys.executable), shutil.which("python3", path=os.defpath))
    if subprocess.run([p, "-c", "import redis"], capture_output=True).returncode == 0
)
KEYS, EACH = 200_000, 1 if os.environ.get("CONTROL") else 1200
primary = Node("primary").init().primary()
client = Client(primary.port)


def book(numbers):
    def record():
        return json.dumps({"status": random.choice(["booked", "loaded"]), "note": random.randbytes(80).hex()})

    return client("COMMIT", *(word for n in numbers for word in ("PUT", f"booking/{n:07}", record())))


for first in range(0, KEYS, 5000):
    version = book(range(first, first + 5000))
output = open(f"{TMP}/index.log", "w+")
index = subprocess.Popen(
    [PYTHON, "-B", "examples/clients/local_index.py", f"127.0.0.1:{primary.port}", f"{TMP}/index.db"],
    stdout=output,
    stderr=output,
)
atexit.register(index.kill)


def reached():
    return f"version {version}\n" in open(output.name).read()


assert until(reached, 60)
began, updates = time.time(), 0
while time.time() < began + 70 and index.poll() is None:
    version = book(random.sample(range(KEYS), EACH))
    updates += EACH
    time.sleep(0.1)
took, pin = time.time() - began, client("PIN", 1)
level = index.poll() is None and until(reached, 20)
print(open(output.name).readlines()[-1].strip())
finish(
    level and not isinstance(pin, Err),
    (
        f"after {took:.0f} s at {updates / took:.0f} updates a second the index "
        f"{'is level' if level else f'exited with {index.poll()}'}; another client's PIN got {str(pin)[:7]}"
    ),
)
