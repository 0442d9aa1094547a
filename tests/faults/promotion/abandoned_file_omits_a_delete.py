"""A key is deleted, and the primary is restored to a backup from before that and puts the key again. A depot
that had the delete must list it in its file of abandoned records, and importing that must keep the new value.
CONTROL=1 leaves the new put out.
"""
import glob
import json
import time

from faults import CONTROL, put, read
from group_rig import command
from rig import TMP, Node, finish

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
put(primary, "cargo", "booked")
assert command("backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup")[0] == 0
assert depot.reaches(primary.call("COMMIT", "DEL", "cargo", "PUT", "note", "cancelled"), 20)
depot.stop(), primary.stop()
assert primary.tool("restore", "--from", f"{TMP}/backup", "--force")[0] == 0
read(primary.start(), "cargo")
version = put(primary, "other" if CONTROL else "cargo", "aboard")
time.sleep(1)
assert depot.start().reaches(version, 20)
files = glob.glob(f"{depot.dir}/abandoned/*.jsonl")
lines = [json.loads(line) for line in open(files[0])]
saved = [line["key"] for line in lines if line["key"] != "other"]
assert command("import", f"127.0.0.1:{primary.port}", files[0])[0] == 0
values = primary.call("READ", "other" if CONTROL else "cargo", "note")[2]
finish(
    saved == ["cargo", "note"] and values == [b"aboard", b"cancelled"],
    f"the file of abandoned records has {lines}, and its import leaves {values}",
)
