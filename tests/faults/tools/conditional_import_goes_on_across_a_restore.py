"""An import of records with conditions reads a pipe that pauses. Meanwhile the primary is restored from a
backup, which drops the records that the import had committed. Then the pipe goes on.

The import must fail, as it does for records without conditions, or else every record must be in. CONTROL=1
leaves the conditions out.
"""
import json
import subprocess
import time

from faults import CONTROL, put, read
from pair_rig import back_up, restore
from rig import BIN, TMP, Node, finish, until

COUNT = 60_000


def lines(first, end):
    condition = {} if CONTROL else {"if_absent": True}
    records = ({"key": f"box/{n:06}", "value": "x" * 60, **condition} for n in range(first, end))
    return "".join(json.dumps(record) + "\n" for record in records)


def held():
    return len(primary.call("RANGE", "box/", "box0", "LIMIT", COUNT)[2]) // 2


primary = Node("primary").init().primary()
put(primary, "port/1", "Leith")
backup = back_up(primary)

words = [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", f"{TMP}/notes"]
importer = subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
importer.stdin.write(lines(0, COUNT // 2))
importer.stdin.flush()
assert until(held, 30)
assert until(lambda: held() == (time.sleep(3) or held()), 30)
dropped = held()

primary.stop()
restore(primary, "--from", backup, "--force", "--patience", "1s")
read(primary.start(), "port/1", 20)
assert held() == 0

said = importer.communicate(lines(COUNT // 2, COUNT))[1].strip()
if importer.returncode != 0:
    finish(True, f"import exits {importer.returncode}: {said}")
again = subprocess.run([*words, "--resume"], input=lines(0, COUNT), capture_output=True, text=True)
finish(
    held() == COUNT,
    f"the restore dropped {dropped} records, and the primary has {held()} of {COUNT}. import exits 0: "
    f"{said.splitlines()[-1]}; --resume exits {again.returncode}: {again.stderr.strip()}",
)
