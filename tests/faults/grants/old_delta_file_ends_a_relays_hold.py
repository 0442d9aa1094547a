"""A vessel's relay is updated by delta files, of which the second brings a revocation. One bit then rots in
each copy of its list, so it feeds nobody, and says to apply a delta file. The crew applies the first file
again, which is older than the revocation. The relay must not feed the revoked token after that.

CONTROL=1 does not apply the old file.
"""
import glob

from command_rig import at, commit, do, nowhere, run, value
from rot import flip
from ship_rig import follow, issue, new_ship
from faults import CONTROL
from rig import TMP, Node, finish


def carry(name):
    do("delta", "ticket", at(relay), f"{TMP}/{name}.ticket")
    do("delta", "make", at(primary), f"{TMP}/{name}.ticket", f"{TMP}/{name}", "--for", "join")
    do("delta", "apply", at(relay), f"{TMP}/{name}")


primary = Node("primary").init().primary()
token = issue(primary, "laptop")
relay, laptop = Node("relay"), new_ship("laptop")
commit(primary, "PUT", "k", "seed")
do("backup", at(primary), f"{TMP}/seed")
for node in relay, laptop:
    assert node.tool("restore", "--from", f"{TMP}/seed")[0] == 0
relay.follower(nowhere())
commit(primary, "PUT", "k", "before")
carry("first")
do("token", "revoke", "laptop", "--address", at(primary))
version = commit(primary, "PUT", "k", "written after the revocation")
carry("second")

relay.stop()
for path in [f"{relay.dir}/revocations", *glob.glob(f"{relay.state}/*.revocations")]:
    flip(path, -1)
assert relay.start().reaches(version, 30) and relay.status()["tokens_held"]
code = None if CONTROL else run("delta", "apply", at(relay), f"{TMP}/first")[0]
follow(laptop, relay.addr, token)
finish(
    not laptop.reaches(version, 10),
    f"the old file gives exit {code}; held: {relay.status()['tokens_held']};"
    f" the revoked computer reads {value(laptop, 'k')}",
)
