"""An export that stopped for lack of disk must resume while the node still keeps its version.

Meanwhile overwrites bring the export's own pin to between three quarters and all of --pin-mb, where the node
keeps its pins but takes no new one. CONTROL=1 makes only one small commit meanwhile.
"""
import os
import random
import resource
import subprocess
import time

from rig import BIN, TMP, Client, Err, Node, finish

KEYS = 40_000
primary = Node("primary").init().primary("--cache-mb", "16", "--pin-mb", "128")
client = Client(primary.port)
chance = random.Random(1)


def write(start, count):
    client(
        "MSET",
        *[word for n in range(start, start + count) for word in (b"ship/%06d" % n, chance.randbytes(4000))],
    )


for start in range(0, KEYS, 500):
    write(start, 500)
version = client("VERSION")[0]
command = [BIN, "export", f"127.0.0.1:{primary.port}", "--output", f"{TMP}/all.jsonl", "--pin", "10m"]
first = subprocess.run(
    command, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (30 << 20, 30 << 20))
)
assert first.returncode == 4

write(0, 1)
for start in range(0, 0 if os.environ.get("CONTROL") else KEYS, 500):
    write(start, 500)
    time.sleep(0.4)
    if isinstance(client("PIN", 1), Err):
        break
held = client("AT", version, "READ", "ship/000000")
assert not isinstance(held, Err), held
done = subprocess.run([*command, "--resume"], capture_output=True, text=True)
still = not isinstance(client("AT", version, "READ", "ship/000000"), Err)
finish(
    done.returncode == 0,
    (
        f"the node {'still keeps' if still else 'has dropped'} version {version}; "
        f"--resume exits {done.returncode}: {done.stderr.strip().splitlines()[-1]}"
    ),
)
