"""An import has two conditional records for each booking: "if confirmed, then shipped", and after it "if new,
then confirmed". All bookings are new, so all must end as confirmed. The import is killed midway and resumed,
which must give the same, or refuse.
CONTROL=1 does not kill it.
"""
import json
from pathlib import Path

from command_rig import at, background, commit, run, value
from faults import CONTROL
from rig import TMP, Node, finish, until

primary, keys = Node("primary").init().primary(), [f"booking/{n:05}" for n in range(20_000)]
steps = [("confirmed", "shipped"), ("new", "confirmed")]
lines = [json.dumps({"key": key, "if_value": old, "value": new}) + "\n" for key in keys for old, new in steps]
Path(TMP, "in.jsonl").write_text("".join(lines))
commit(primary, *[word for key in keys for word in ("PUT", key, "new")])
words = ["import", at(primary), f"{TMP}/in.jsonl", "--state-dir", f"{TMP}/notes"]
first = background("import", *words)
assert until(lambda: value(primary, keys[0]) == b"confirmed", 30, 0.001)
first.proc.wait() if CONTROL else first.kill()
code, said = run(*words, "--resume")
values = primary.call("READ", *keys)[2]
finish(
    b"shipped" not in values and (code != 0 or b"new" not in values),
    f"the resume exits {code}; {values.count(b'confirmed')} are confirmed,"
    f" and {values.count(b'shipped')} shipped",
)
