"""Follower `heir` is stopped while the token `stolen` is revoked and a secret is committed. Relay `peer` has
both. The primary dies, and `promote` (no --force) catches `heir` up from `peer`. The revoked token must get
nothing from the new primary. `peer` still has the old primary's address, as followers do until the operator
reaches them.
CONTROL=1 keeps `heir` running through the revocation, and stops it just after.
"""
import os
import time

from rig import TMP, Node, finish

CONTROL = os.environ.get("CONTROL")
primary = Node("primary").init().primary()
heir, peer = Node("heir").follower(primary.addr), Node("peer").follower(primary.addr)
open(f"{TMP}/stolen.token", "wb").write(primary.call("TOKEN", "ISSUE", "stolen"))
version = primary.call("COMMIT", "PUT", "a", "1")
assert heir.reaches(version, 20) and peer.reaches(version, 20)
time.sleep(2)
if not CONTROL:
    heir.stop()
assert primary.call("TOKEN", "REVOKE", "stolen") == b"OK"
time.sleep(1)
heir.stop()
version = primary.call("COMMIT", "PUT", "secret", "written after the revocation")
assert peer.reaches(version, 20) and os.path.exists(f"{peer.dir}/revocations")
primary.kill()
code, words = heir.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
print("promote:", code, words)
assert code == 0
heir.primary()
assert heir.reaches(version, 20)
thief = Node("thief")
thief.args = ["follower", "--primary", heir.addr, "--token-file", f"{TMP}/stolen.token"]
fed = thief.start().reaches(version, 15)
print("thief:", thief.status()["state"], thief.call("READ", "secret"))
print("a new token of that name:", str(heir.call("TOKEN", "ISSUE", "stolen"))[:60])
assert "has been revoked" in thief.tail(50), "a primary that feeds nobody proves nothing"
finish(
    not fed,
    f"the revoked token {'copied the whole database' if fed else 'got nothing'} from the promoted primary",
)
