"""An export meets a damaged page and stops with exit 3. The node mends the page from the fleet, and then a
commit changes one of its keys. --resume must still finish the file, with the value of the export's version.

CONTROL=1 changes an unrelated key instead.
"""
import base64
import json
import os
import random
import subprocess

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

command = [BIN, "export", f"127.0.0.1:{follower.port}", "--output", f"{TMP}/all.jsonl"]
assert subprocess.run(command).returncode == 3
assert until(lambda: isinstance(reply := follower.call("READ", VICTIM), list) and reply[2] == [value], 20)
changed = "zone/clock" if os.environ.get("CONTROL") else VICTIM
assert follower.reaches(client("COMMIT", "PUT", changed, "later"), 20)
done = subprocess.run([*command, "--resume"], capture_output=True, text=True)
if done.returncode != 0:
    finish(False, f"--resume exits {done.returncode}: {done.stderr.strip()}")
records = {record["key"]: record for record in map(json.loads, open(f"{TMP}/all.jsonl"))}
exported = base64.b64decode(records[VICTIM.decode()].get("value_base64", ""))
finish(len(records) == KEYS and exported == value, f"{len(records)} records; old value: {exported == value}")
