"""A group of three is stopped. On two members `restore --force --from FILE` is tried with a backup that was
cut short, and is refused. A restore verifies before it changes anything, so the group should start as it was.
CONTROL=1 leaves the restores out.
"""
import os

from group_rig import Group, command
from rig import TMP, finish

group = Group()
primary = group.primary()
primary.call("COMMIT", "PUT", "cargo", "aboard")
backup = f"{TMP}/nightly.backup"
assert command("backup", f"127.0.0.1:{primary.port}", backup)[0] == 0
os.truncate(backup, os.path.getsize(backup) - 10)
order = group.standbys() + [primary]
for member in order:
    member.stop()
changed = []
for member in [] if os.environ.get("CONTROL") else order[1:]:
    before = set(os.listdir(member.dir))
    code, said = member.tool("restore", "--force", "--from", backup)
    changed += sorted(before - set(os.listdir(member.dir)))
    print(f"{member.name}: exit {code}: {said}")
    assert code != 0
for member in order:
    member.start()
primary = group.primary(20)
group.describe()
finish(
    bool(primary) and not changed,
    f"refused restores deleted {changed}; " + ("the group goes on" if primary else "no primary after 20 s"),
)
