"""Backup software puts an old copy of a pair's member's DIR back, and leaves the state directory alone. The
operator checks the disk before he starts the member.

`verify` "fails for data that lacks a version which the witness names", as it does for a single primary or a
follower. It must not call sound a directory that lacks 50 acknowledged commits, and whose node then starts
as one that holds nothing. CONTROL=1 puts nothing back.
"""
from faults import CONTROL, copy_out
from pair_rig import Site
from rig import finish, until

site = Site()
member = site.standby
member.stop()
put_back = copy_out(member.dir)
member.start()
assert site.whole()
version = site.commit(site.primary(), 50)
assert member.reaches(version, 20)
member.stop()
site.first.kill()
if not CONTROL:
    put_back()

code, said = member.tool("verify")
member.start()
reason = until(lambda: "old copy" in (r := member.status().get("state_reason") or "") and r, 5)
finish(
    (code == 3) == bool(reason),
    f"the member had version {version}; verify exits {code}: {said.split('/')[-1][:60]}; the start: {reason}",
)
