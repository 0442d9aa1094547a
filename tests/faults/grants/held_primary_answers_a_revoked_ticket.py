"""A ship's token is revoked after the last backup. The primary is lost, and restored from that backup on a
new machine, so it says that it feeds nobody until `token confirm`. Before that, the revoked ship's ticket is
handed to `delta make`. It must get nothing.

CONTROL=1 takes the backup after the revocation. WHOLE=1 gives the ship a token for the whole database.
"""
import os
import shutil

from command_rig import at, run, value
from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import TMP, Node, finish

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "own/1", "cargo")
set_slice(p, "aurora", "own/")
ship = follow(new_ship("ship"), p.addr, issue(p, "aurora", None if os.environ.get("WHOLE") else "aurora"))
assert ship.reaches(version, 30)
steps = [("backup", at(p), f"{TMP}/backup"), ("token", "revoke", "aurora", "--address", at(p))]
for step in reversed(steps) if CONTROL else steps:
    assert run(*step)[0] == 0
assert run("delta", "ticket", at(ship), f"{TMP}/ticket")[0] == 0
assert run("delta", "make", at(p), f"{TMP}/ticket", f"{TMP}/delta")[0] != 0
p.kill()

new = Node("new")
os.mkdir(new.dir)
shutil.copy(f"{TMP}/primary.key", new.dir)
code, said = new.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
new.primary().call("COMMIT", "PUT", "own/2", "written after the revocation")
assert "token confirm" in new.status()["state_reason"], new.status()

code, said = run("delta", "make", at(new), f"{TMP}/ticket", f"{TMP}/delta")
if code == 0:
    run("delta", "apply", at(ship), f"{TMP}/delta")
read = value(ship, "own/2")
finish(
    not isinstance(read, bytes),
    f"with tokens on hold, delta make exits {code}, and the revoked ship reads {read}",
)
