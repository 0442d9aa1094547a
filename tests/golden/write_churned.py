"""Writes 0.1.0-churned: a store of many segments whose pages lie in no order, as after long use.

Usage: PYTHONPATH=tests python3 -m golden.write_churned PROGRAM, where PROGRAM is release 0.1.0.
"""

import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from golden.nodes import FILES, witness_of
from harness import free_address
from harness.node import Node

KEYS = 2500
LOG_FILE_BYTES = 8 << 20


def main():
    draw = random.Random(1)
    # The command line cannot make pages as small as this one's.
    start = FILES / "0.1.0" / "interrupted" / "shapes"
    with tempfile.TemporaryDirectory() as folder:
        node = Node(sys.argv[1], "primary", Path(folder) / "db", [])
        node.fleet_address = free_address()
        shutil.copytree(start / "db", node.directory)
        node.key_file.chmod(0o600)
        node.state_dir.mkdir()
        shutil.copy(next((start / "state").iterdir()), witness_of(node))

        def put(numbers):
            for number in numbers:
                size = 1500 if draw.random() < 0.01 else 48
                node.call("COMMIT", "PUT", f"key{number:06}", draw.randbytes(size))

        node.start().call("COMMIT", "DELRANGE", "", "")
        put(range(KEYS))
        for _ in range(20):
            node.stop()
            node.start()
            put(draw.sample(range(KEYS), 60))
        # Moves on to a new file of the log, so that the one that is kept is short.
        while len(list(node.directory.glob("log.*"))) == 1:
            node.call("COMMIT", "PUT", "filler", bytes(LOG_FILE_BYTES // 256), "DEL", "filler")
        node.stop()
        node.start()
        put(draw.sample(range(KEYS), 10))
        out = FILES / "0.1.0-churned"
        out.mkdir()
        node.kill()
        for pattern in "data", "header.*", "log.*":
            for path in node.directory.glob(pattern):
                shutil.copyfile(path, out / path.name)
        report = subprocess.check_output(
            [node.binary, "verify", node.directory, "--state-dir", node.state_dir]
        )
        (out / "root").write_bytes(report.split()[-1])


if __name__ == "__main__":
    main()
