"""A token is revoked while the standby is down, and then the primary fails. The standby is promoted. The old
primary comes back and is fenced. Once the two have met, the revoked token must get nothing from the new one.
CONTROL=1 revokes while the standby is up.
"""
import time

from faults import CONTROL, promote, put, sh
from rig import BIN, TMP, Node, finish, until

old, standby, thief = Node("old").init().primary(), Node("standby"), Node("thief")
address = f"127.0.0.1:{old.port}"
sh(BIN, "token", "issue", "ship", "--address", address, "--output", f"{TMP}/ship.token")
assert standby.follower(old.addr).reaches(put(old, "k", "before"), 20)
if not CONTROL:
    standby.stop()
sh(BIN, "token", "revoke", "ship", "--address", address)
time.sleep(1)
old.kill()
code, out = promote(standby, "--abandon")
assert code == 0, out
standby.primary(), old.start()
assert until(lambda: old.status()["state"] == "fenced", 30)
time.sleep(8)
thief.args = ["follower", "--primary", standby.addr, "--token-file", f"{TMP}/ship.token"]
got = thief.start().reaches(put(standby, "k", "after the revocation"), 5)
assert "has been revoked" in thief.tail(50), "a primary that feeds nobody proves nothing"
finish(not got, f"the revoked follower reads {thief.call('READ', 'k')}")
