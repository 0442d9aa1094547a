"""A token is revoked, and the archive takes that. The primary is lost, and a new machine is restored from a
backup from before. Later a third machine is restored from the archive, which gives "every revocation in the
archive". The token must be revoked there.
CONTROL=1 takes the backup after the revocation.
"""
from archive_rig import archived, start_archiver
from command_rig import at, commit, do, nowhere, value
from ship_rig import follow, issue
from faults import CONTROL
from rig import TMP, Node, finish

old, archive = Node("old").init().primary(), f"{TMP}/archive"
token, process = issue(old, "stolen"), start_archiver(old, archive)
ship, version = follow(Node("ship"), old.addr, token), commit(old, "PUT", "secret", "before")
assert archived(archive, version) and ship.reaches(version, 30)
ship.stop()
steps = [("backup", at(old), f"{TMP}/backup"), ("token", "revoke", "stolen", "--address", at(old))]
for step in steps[::-1] if CONTROL else steps:
    do(*step)
assert archived(archive, commit(old, "PUT", "other", 1))
process.stop(), old.kill()

new = Node("new")
assert new.tool("restore", "--from", f"{TMP}/backup")[0] == 0
assert new.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "1s")[0] == 0
commit(new.primary(), "PUT", "other", 2)
do("token", "confirm", "--address", at(new))
version = commit(new, "PUT", "secret", "after the revocation")
start_archiver(new, archive)
assert archived(archive, version)

relay = Node("relay")
assert relay.tool("restore", "--from", archive)[0] == 0
assert relay.follower(nowhere()).reaches(version, 20)
follow(ship, nowhere(), token, "--source", relay.addr)
finish(not ship.reaches(version, 12), f"the revoked ship reads {value(ship, 'secret')}")
