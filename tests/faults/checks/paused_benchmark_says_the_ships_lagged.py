"""`bench convoy --workload voyages` drives running nodes, as in the large run. Five
ships have returned and are in step. During the hold, and after --give-up, the driver alone is paused for 2.3
s. This script reads each ship's own lag meanwhile.

The benchmark may say that it stalled, but must not say that ships did not get in step.
CONTROL=1 leaves the pause out.
"""
# Needs idle cores
import os
import signal
import subprocess
import time

import rig
from rig import BIN, TMP, Node, until

primary = Node("primary").init().primary("--cache-mb", 64)
ships = [Node(f"ship{n}").follower(primary.addr, "--cache-mb", 32) for n in range(5)]
path = f"{TMP}/bench.out"
words = (
    "bench convoy --workload voyages --size-mb 1 --rate 200 --seconds 2 --give-up 10 --hold 20 --link fast"
)
driver = subprocess.Popen(
    [
        BIN,
        *words.split(),
        "--dir",
        TMP,
        "--primary",
        f"127.0.0.1:{primary.port}",
        "--follower",
        *[f"ship=127.0.0.1:{s.port}" for s in ships],
    ],
    stdout=open(path, "w"),
    stderr=subprocess.STDOUT,
)


def says(text):
    assert until(lambda: text in open(path).read(), 60), open(path).read()


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


says("cut the ships off")
nft(
    "table ip sea { chain in { type filter hook input priority 0; tcp dport %d drop; tcp sport %d drop; }\n}"
    % (primary.fleet, primary.fleet)
)
says("every ship is away")
nft("delete table ip sea")
says("the ships returned")
time.sleep(11)
lags, logs = [], [open(ship.log).read() for ship in ships]
if not os.environ.get("CONTROL"):
    driver.send_signal(signal.SIGSTOP)


def sample():
    return lags.extend(ship.status()["lag_ms"] for ship in ships)


until(sample, 2.3)
driver.send_signal(signal.SIGCONT)
until(sample, 3)
driver.wait()
print(text := open(path).read())
assert max(lags) < 2000, "the ships did lag"
blamed, logged = text.count("did not get in step"), sum(
    open(ship.log).read() != log for ship, log in zip(ships, logs)
)
rig.finish(
    blamed == 0,
    f"{blamed} of 5 ships 'did not get in step'; their own worst lag was {max(lags)} ms,"
    f" and {logged} logged anything",
)
