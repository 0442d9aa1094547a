"""A token is revoked, which the surviving standby has synced. Then all members die, two of them for good, and
'A majority is gone' is followed. The revoked token must get nothing. CONTROL=1 waits a second before the
kill.
"""
import os
import time

from group_rig import Group
from rig import TMP, Node, finish

group = Group()
primary, (survivor, other) = group.primary(), group.standbys()
open(f"{TMP}/stolen.token", "wb").write(primary.call("TOKEN", "ISSUE", "stolen"))
primary.call("COMMIT", "PUT", "cargo", "secret")
other.kill()
assert primary.call("TOKEN", "REVOKE", "stolen") == b"OK"
if os.environ.get("CONTROL"):
    time.sleep(1)
primary.proc.kill()
survivor.kill()
assert survivor.tool("restore", "--force")[0] == 0
group.found_again(survivor)
assert group.primary()
thief = Node("thief")
thief.args = ["follower", "--primary", survivor.addr, "--token-file", f"{TMP}/stolen.token"]
fed = thief.start().reaches(1, 5)
assert "has been revoked" in thief.tail(50), "a primary that feeds nobody proves nothing"
finish(not fed, f"the revoked token reads {thief.call('READ', 'cargo')}"[:100])
