"""After a lost majority the survivors can show the same `version`, although only one of them has the last
acknowledged commit. The manual's rule must pick that one.

Of five members one is down for the last commit, one is lost before it, and two just after its reply. Of the
two that are left, the first with the highest synced term and entry in `status` is restored. It must have the
commit, which one of them has synced. CONTROL=1 loses the two a second later.
"""
import time

from faults import CONTROL, put, read
from group_rig import Group
from rig import Client, finish

group = Group(5)
primary = group.primary()
behind, holder, *lost = group.standbys()
assert behind.reaches(put(primary, "k", "old"), 10)
time.sleep(1)
behind.kill()
lost[0].kill()  # With three members left, a commit is acknowledged only once the holder has synced it.
client = Client(primary.port)
version = client("COMMIT", "PUT", "k", "new")
if CONTROL:
    time.sleep(1)
primary.kill()
assert isinstance(version, int), version
time.sleep(0.2)
lost[1].kill()
behind.start()
time.sleep(3)
reports = {member: member.status()["group"] for member in (behind, holder)}
shown = {member: (said["synced_term"], said["synced_entry"]) for member, said in reports.items()}
values = {}
for member in shown:
    member.stop()
for member in shown:
    code, said = member.tool("restore", "--force", "--patience", "1s")
    assert code == 0, said
    values[member] = read(member.primary(), "k")[2][0]
    member.kill()
assert values[holder] == b"new" and reports[holder]["synced_version"] == version
chosen = max(shown, key=shown.get)
finish(
    values[chosen] == b"new",
    f"version {version} was acknowledged; the survivors showed {list(shown.values())}, and restored they "
    f"have {list(values.values())}",
)
