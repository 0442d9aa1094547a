"""An export meets a damaged page and stops with exit 3. The node mends the page from the fleet, and ordinary
reads of its keys work again. --resume must then finish the file, since the node still keeps the export's
version.

One unrelated key is written while the export runs, as on any live node. CONTROL=1 writes nothing.
"""
import os
import random
import subprocess
import threading
import time

from rig import BIN, TMP, Client, Node, finish, until

KEYS, VICTIM = 100_000, b"ship/070000"
options = ["--cache-mb", "16", "--scrub-rate", "0"]
primary = Node("primary").init().primary(*options)
follower = Node("follower").follower(primary.addr, *options)
client, chance = Client(primary.port), random.Random(1)
for start in range(0, KEYS, 2000):
    client(
        "MSET",
        *[word for n in range(start, start + 2000) for word in (b"ship/%06d" % n, chance.randbytes(200))],
    )
value = client("READ", VICTIM)[2][0]
assert follower.reaches(client("VERSION")[0], 30)

follower.stop()
with open(f"{follower.dir}/data", "r+b") as file:
    content = file.read()
    assert content.count(value[:20]) == 1
    file.seek(content.index(value[:20]))
    file.write(b"X" * 20)
follower.start()
assert until(lambda: isinstance(follower.call("VERSION"), list), 20)


def write_on():
    while not os.environ.get("CONTROL"):
        primary.call("SET", "zone/clock", time.time())
        time.sleep(0.01)


threading.Thread(target=write_on, daemon=True).start()
time.sleep(1)
command = [BIN, "export", f"127.0.0.1:{follower.port}", "--output", f"{TMP}/all.jsonl"]
assert subprocess.run(command).returncode == 3
assert until(lambda: isinstance(reply := follower.call("READ", VICTIM), list) and reply[2] == [value], 20)
codes = []
while len(codes) < 5 and 0 not in codes:
    time.sleep(3)
    done = subprocess.run([*command, "--resume"], capture_output=True, text=True)
    codes.append(done.returncode)
finish(
    0 in codes, f"with the page mended and its keys readable, --resume exits {codes}: {done.stderr.strip()}"
)
