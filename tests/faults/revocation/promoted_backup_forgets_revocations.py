"""A token is revoked after a backup, and the primary is lost. The backup is restored as a follower's on a new
machine, and promoted while no node can be reached. The revoked token must get nothing. CONTROL=1 takes the
backup after the revocation.
"""
from faults import CONTROL, promote, put, sh
from rig import BIN, TMP, Node, finish

old, new = Node("old").init().primary(), Node("new")
address = f"127.0.0.1:{old.port}"
steps = [("backup", address, f"{TMP}/backup"), ("token", "revoke", "join", address)]
for step in steps[::-1] if CONTROL else steps:
    sh(BIN, *step)
old.kill()
assert new.tool("restore", "--from", f"{TMP}/backup")[0] == 0 and promote(new)[0] == 0
version = put(new.primary(), "k", "after the revocation")
thief = Node("thief").follower(new.addr)
finish(not thief.reaches(version, 5), f"the revoked follower reads {thief.call('READ', 'k')}")
