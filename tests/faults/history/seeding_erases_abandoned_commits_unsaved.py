"""A ship alone has 50 acknowledged commits when the primary is lost and a standby is promoted. With no usable
link, the ship is brought up to date by `restore --from` a backup of the new primary, without --force.

The restore must refuse, or the records must be in DIR/abandoned. CONTROL=1 carries a delta file instead.
OLD_PRIMARY=1 seeds the old primary's directory, with its key moved out, in place of the ship's.
"""
import glob
import os

from faults import CONTROL, promote, read, sh
from pair_rig import Ledger, back_up
from rig import BIN, TMP, Node, finish

primary, ledger = Node("primary").init().primary(), Ledger()
standby, ship = Node("standby").follower(primary.addr), Node("ship").follower(primary.addr)
assert standby.reaches(ledger.commit(primary), 30)
standby.stop()
assert ship.reaches(ledger.commit(primary, 50), 30)
ship.stop()
primary.kill()
assert promote(standby)[0] == 0
ledger.goes_on(standby.primary())

if os.environ.get("OLD_PRIMARY"):
    ship = primary
    os.remove(f"{primary.dir}/primary.key")
if CONTROL:
    ship.relays = False
    read(ship.follower(primary.addr, "--source", primary.addr), "cargo", 20)
    sh(BIN, "delta", "ticket", f"127.0.0.1:{ship.port}", f"{TMP}/ticket")
    sh(BIN, "delta", "make", f"127.0.0.1:{standby.port}", f"{TMP}/ticket", f"{TMP}/delta")
    sh(BIN, "delta", "apply", f"127.0.0.1:{ship.port}", f"{TMP}/delta")
    said = "the delta is applied"
else:
    code, said = ship.tool("restore", "--from", back_up(standby))
    if code != 0:
        finish(code == 6, f"restore exits {code}: {said}")

saved = sum(open(path).read().count('"value') for path in glob.glob(f"{ship.dir}/abandoned/*.jsonl"))
finish(saved == 50, f"{saved} of 50 abandoned commits are saved: {said.splitlines()[0]}")
