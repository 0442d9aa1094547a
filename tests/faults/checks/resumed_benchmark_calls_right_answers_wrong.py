"""`docs/internals/benchmark.md`: "To go on from an earlier run with the follower still away, give --loaded
--skip COMMITS". That is done here with `bench returns --workload voyages`, with no fault and no other client.
The ship returns over a thin link, and serves its old version meanwhile. This script checks that version
against what the primary had.

The benchmark must count no wrong answer.
CONTROL=1 makes the same commits in one run.
"""
import os
import re
import signal
import subprocess

import rig
from rig import BIN, TMP, Node, until

primary = Node("primary").init().primary("--cache-mb", 64)
ship = Node("ship")


class Driver:
    def __init__(self, name, *more):
        self.path = f"{TMP}/{name}.out"
        words = (
            f"bench returns --workload voyages --size-mb 4 --rate 200 --primary 127.0.0.1:{primary.port}"
            f" --follower 127.0.0.1:{ship.port}"
        )
        self.proc = subprocess.Popen(
            [BIN, *words.split(), *more], stdout=open(self.path, "w"), stderr=subprocess.STDOUT
        )

    def says(self, pattern):
        found = until(lambda: re.search(pattern, open(self.path).read()), 60)
        assert found, open(self.path).read()
        return found

    def end(self):
        self.proc.send_signal(signal.SIGINT)
        self.proc.wait()
        print(open(self.path).read())


driver = Driver("first", "--shifts", "5")
driver.says("NOW: seed")
ship.follower(primary.addr, "--cache-mb", 64)
driver.says("NOW: stop")
version, _, records, _ = primary.call("RANGE", "", "", "LIMIT", 100000)
ship.stop()
driver.says("NOW: bring")
if not os.environ.get("CONTROL"):
    driver.end()
    driver = Driver(
        "second", "--loaded", "--skip", driver.says(r"after (\d+) commits of the run")[1], "--shifts", "1"
    )
    driver.says("NOW: bring")
ship.follower(
    f"127.0.0.1:{rig.free_port()}", "--cache-mb", 64
)  # With a link it could move on before the read.
first = until(lambda: isinstance(reply := ship.call("RANGE", "", "", "LIMIT", 100000), list) and reply, 30)
assert first[0] == version and first[2] == records, "the ship was to serve its old version, and rightly"
ship.stop()
ship.follower(primary.addr, "--cache-mb", 64, "--max-rate", "100kB")
driver.says("in step after")
driver.end()
checked, wrong = driver.says(r"(\d+) checked, (\d+) wrong").groups()
rig.finish(
    wrong == "0",
    f"all {len(records) // 2} records of the ship's old version were right;"
    f" the benchmark says {wrong} wrong of {checked}",
)
