"""Two survivors of a lost majority have the same commits, and only one has the last revocation.

`status` must put that one ahead, also once it has lost its state directory and distrusts its log, which a
restore still applies. CONTROL=1 leaves its state directory alone.
"""
import shutil
import time

from faults import CONTROL, put
from group_rig import Group, command
from rig import finish


def last_synced(member):
    said = member.status()["group"]
    return said["synced_term"], said["synced_entry"], said["synced_version"]


group = Group(5)
primary = group.primary()
behind, holder, *lost = group.standbys()
assert behind.reaches(put(primary, "k", "v"), 10)
behind.kill()
lost[0].kill()
# With three members left, it is acknowledged only once the holder has synced it.
assert primary.call("TOKEN", "REVOKE", "stolen") in ("OK", b"OK")
for member in primary, lost[1], holder:
    member.kill()
if not CONTROL:
    shutil.rmtree(holder.state)
behind.start()
holder.start()
time.sleep(1)
assert CONTROL or "casts no vote" in holder.status()["state_reason"]
less, more = last_synced(behind), last_synced(holder)
code, said = command("status", f"127.0.0.1:{holder.port}")
assert "Last synced here: term {}, entry {}, version {}".format(*more) in said, said
finish(more > less and more[2] == less[2], f"the holder shows {more}, and the other {less}")
