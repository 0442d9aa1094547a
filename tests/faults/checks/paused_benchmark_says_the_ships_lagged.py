"""`bench convoy --workload voyages` drives nodes on another machine, as in the large run. Five
ships have returned and are in step. During the hold, and after --give-up, the driver alone is paused for 2.3
s. This script reads each ship's own lag meanwhile.

The benchmark may say that it stalled, but must not say that ships did not get in step.
CONTROL=1 leaves the pause out.
"""
# Needs idle cores
import json
import os
import signal
import subprocess
import time

import rig
from rig import BIN, TMP, Client, Node, until

PORT, PASSWORD = 12000, "a-password-of-the-benchmark"
database, path = Node("database").init(), f"{TMP}/bench.out"
with open(f"{TMP}/password", "w") as file:
    file.write(PASSWORD)
words = (
    "bench convoy --workload voyages --size-mb 1 --rate 200 --seconds 2 --give-up 10 --hold 20 --link fast"
    " --followers 5 --returning 5 --seed-at-once"
    " --primary-option=--cache-mb=64 --follower-option=--cache-mb=32"
    f" --machines 127.0.0.2,127.0.0.1 --port {PORT} --database {database.dir} --password-file {TMP}/password"
)
driver, other = (
    subprocess.Popen(
        [BIN, *words.split(), "--dir", TMP, "--machine", str(machine)],
        stdout=open(output, "w"),
        stderr=subprocess.STDOUT,
    )
    for machine, output in enumerate([path, f"{TMP}/other.out"])
)

assert until(lambda: "the ships return" in open(path).read(), 120), open(path).read()
# The primary has the machine's first two ports.
ships = [Client(PORT + 2 + number) for number in range(5)]
assert all(ship("AUTH", PASSWORD) == b"OK" for ship in ships)
time.sleep(11)
lags = []
if not os.environ.get("CONTROL"):
    driver.send_signal(signal.SIGSTOP)


def sample():
    return lags.extend(json.loads(ship("STATUS"))["lag_ms"] for ship in ships)


until(sample, 2.3)
driver.send_signal(signal.SIGCONT)
until(sample, 3)
driver.wait()
other.wait()
print(text := open(path).read())
assert max(lags) < 2000, "the ships did lag"
assert "seconds to get in step" in text, "the benchmark gave no verdict"
blamed = text.count("did not get in step")
rig.finish(blamed == 0, f"{blamed} of 5 ships 'did not get in step'; their own worst lag was {max(lags)} ms")
