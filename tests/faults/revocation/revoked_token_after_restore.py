"""A token is revoked after a backup, and the primary is restored from that backup on a new disk. The token's
holder must get nothing more. CONTROL=1 takes the backup after the revocation."""
import os
import shutil

from faults import CONTROL, put, read, sh
from rig import BIN, TMP, Node, finish

p = Node("p").init().primary()
address = f"127.0.0.1:{p.port}"
sh(BIN, "token", "issue", "ship", "--address", address, "--output", f"{TMP}/ship.token")
ship = Node("ship")
ship.args = ["follower", "--primary", p.addr, "--token-file", f"{TMP}/ship.token"]
assert ship.start().reaches(put(p, "k", "before"), 20)
ship.stop()
steps = [("backup", address, f"{TMP}/backup"), ("token", "revoke", "ship", "--address", address)]
for step in steps[::-1] if CONTROL else steps:
    sh(BIN, *step)
p.kill()
shutil.rmtree(p.dir), os.mkdir(p.dir), shutil.copy(f"{TMP}/primary.key", p.dir)
code, out = p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, out
read(p.start(), "k")
got = ship.start().reaches(put(p, "k", "after the revocation"), 8)
assert "has been revoked" in ship.tail(50), "a primary that feeds nobody proves nothing"
finish(not got, f"the revoked follower reads {ship.call('READ', 'k')}")
