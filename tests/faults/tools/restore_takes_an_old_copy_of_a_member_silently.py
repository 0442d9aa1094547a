"""An old copy of a member's DIR was put back, beside its current state directory, which shows that it had
synced 50 more commits. The operator runs `restore --force` on it, as for a survivor.

On a member `restore` "applies all that it had synced ... and refuses without --accept-damage" if it cannot.
It must refuse, or at least say that this is an old copy. CONTROL=1 puts nothing back.
"""
from faults import CONTROL, copy_out
from pair_rig import Site
from rig import finish

site = Site()
member = site.standby
member.stop()
put_back = copy_out(member.dir)
member.start()
assert site.whole()
version = site.commit(site.primary(), 50)
site.first.kill()
member.stop()
if not CONTROL:
    put_back()

code, said = member.tool("restore", "--force", "--patience", "1s")
print(said)
if code != 0 or "although" in said or "old copy" in said:
    finish(not CONTROL, f"restore exits {code}: {said}")
lost = member.primary().call("READ", *site.acknowledged)
lost = lost[2].count(None) if isinstance(lost, list) else lost
finish(not lost, f"restore exits 0 with no warning, and {lost} acknowledged commits are lost")
