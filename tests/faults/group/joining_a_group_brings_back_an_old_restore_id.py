"""A follower is restored from a backup, catches up, and later joins a group, as 'From a single primary'
allows. Its restore id changes only for a restore, a promotion or a rollback, and then to a value that it
never had.
CONTROL=1 starts it as a follower again. Needs etcd on PATH.
"""
import os

from group_rig import Group, command
from rig import TMP, Node, finish

group = Group(2)
primary = group.primary()
depot = Node("depot").follower(primary.addr)
seen = []


def look(version):
    return seen.append(depot.reaches(version, 20) and tuple(depot.call("VERSION")[:2]))


assert depot.reaches(primary.call("COMMIT", "PUT", "cargo", "1"), 20)
code, said = command("backup", f"127.0.0.1:{depot.port}", f"{TMP}/backup")
assert code == 0, said
look(primary.call("COMMIT", "PUT", "cargo", "2"))
depot.stop()
code, said = depot.tool("restore", "--from", f"{TMP}/backup")
assert code == 0, said
depot.start()
look(primary.call("COMMIT", "PUT", "cargo", "3"))
depot.stop()
depot.start() if os.environ.get("CONTROL") else group.enlist(depot)
look(primary.call("COMMIT", "PUT", "cargo", "4"))
finish(seen[2][1] == seen[1][1], f"versions and restore ids before the restore, after it, and now: {seen}")
