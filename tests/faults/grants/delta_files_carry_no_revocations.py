"""A vessel's relay has no link, and is updated by delta files. The token of a computer that it feeds is
revoked, and a key is written after that. The next delta file brings that key to the relay, which must not
pass it on to the revoked token.

CONTROL=1 carries a backup in place of the delta file.
"""
from command_rig import at, run, value
from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import TMP, Node, finish, free_port

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "own/1", "cargo")
set_slice(p, "aurora", "own/")
relay, laptop = Node("relay"), new_ship("laptop")
assert run("backup", at(p), f"{TMP}/seed", "--slice", "aurora")[0] == 0
for node in (relay, laptop):
    assert node.tool("restore", "--from", f"{TMP}/seed")[0] == 0
follow(relay, f"127.0.0.1:{free_port()}", issue(p, "aurora", "aurora"))
follow(laptop, relay.addr, issue(p, "laptop", "aurora"))
assert relay.reaches(version, 30) and laptop.reaches(version, 30)

assert run("token", "revoke", "laptop", "--address", at(p))[0] == 0
version = p.call("COMMIT", "PUT", "own/2", "written after the revocation")
if CONTROL:
    assert run("backup", at(p), f"{TMP}/backup", "--slice", "aurora")[0] == 0
    relay.stop()
    assert relay.tool("restore", "--from", f"{TMP}/backup")[0] == 0
    relay.start()
else:
    assert run("delta", "ticket", at(relay), f"{TMP}/ticket")[0] == 0
    assert run("delta", "make", at(p), f"{TMP}/ticket", f"{TMP}/delta", "--for", "aurora")[0] == 0
    assert run("delta", "apply", at(relay), f"{TMP}/delta")[0] == 0
assert relay.reaches(version, 30)
laptop.reaches(version, 10)
read = value(laptop, "own/2")
finish(not isinstance(read, bytes), f"the revoked computer reads {read}")
