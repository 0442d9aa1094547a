"""A primary of release 0.2.0 that has lost its commit IDs refuses every SINCE until it has a newer version,
and takes none by itself. An import with the new command must work on it.
TIDEMARK_PREVIOUS names a build of that release. CONTROL=1 leaves the IDs alone.
"""
import os
import subprocess
from pathlib import Path

import rig
from faults import CONTROL, read
from rig import BIN, Node, finish

rig.BIN = os.environ["TIDEMARK_PREVIOUS"]
primary = Node("primary").init().primary()
assert isinstance(primary.call("COMMIT", "ID", "lost", "PUT", "a", "0"), int)
primary.stop()
if not CONTROL:
    for file in Path(primary.dir).glob("ids.*"):
        file.write_bytes(b"X" * file.stat().st_size)
read(primary.start(), "a")
done = subprocess.run(
    [BIN, "import", f"127.0.0.1:{primary.port}", "-"],
    input='{"key":"b","value":"1"}\n',
    capture_output=True,
    text=True,
)
values = primary.call("READ", "a", "b")[2]
finish(
    done.returncode == 0 and values == [b"0", b"1"],
    f"exit {done.returncode}, and the primary has {values}: {done.stderr.strip()}",
)
