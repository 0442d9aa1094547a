"""A ship alone has a commit that puts one key and deletes another, when a follower without it is promoted.
Before the ship returns, its slice moves on to the next voyage. The file in `abandoned` must have both
changes.

CONTROL=1 leaves the old voyage in the slice.
"""
from pathlib import Path

from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import TMP, Node, finish, until

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "voyage/1/cancelled", "cargo")
set_slice(p, "aurora", "voyage/1/")
heir, token = Node("heir").follower(p.addr), issue(p, "aurora", "aurora")
assert heir.reaches(version, 30) and until(lambda: heir.status()["slices"] == 1, 30)
heir.stop()
ship = follow(new_ship("ship"), p.addr, token)
assert ship.reaches(version, 30)
assert ship.reaches(p.call("COMMIT", "DEL", "voyage/1/cancelled", "PUT", "voyage/1/booked", "cargo"), 30)
ship.stop()
p.kill()

code, said = heir.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "1s")
assert code == 0, said
set_slice(heir.primary(), "aurora", "voyage/2/", *["voyage/1/"] * CONTROL)
assert follow(ship, heir.addr, token).reaches(heir.call("COMMIT", "PUT", "voyage/2/booked", "cargo"), 30)
saved = " ".join(
    line for file in Path(ship.dir).glob("abandoned/*.jsonl") for line in file.read_text().split()
)
finish("voyage/1/booked" in saved and "deleted" in saved, f"the ship saved {saved}")
