"""The primary is down, and both standbys have a damaged sector in `ids.*`. One of them goes on. A resend
must not run again, since the member that is down has its ID. CONTROL=1 leaves one standby sound.
"""
import glob
import os

from faults import CONTROL
from group_rig import Group, takeover
from rig import finish, until


def request(i):
    return ("COMMIT", "ID", f"id{i}", "SINCE", 1, "PUT", "k", i)


group = Group()
old, standbys = group.primary(), group.standbys()
first = [old.call(*request(i)) for i in range(500)]
for standby in standbys:
    assert standby.reaches(first[-1], 20)
    standby.stop()
old.kill()
for standby in standbys[CONTROL:]:
    with open(min(glob.glob(f"{standby.dir}/ids.*")), "r+b") as ids:
        ids.seek(512), ids.write(os.urandom(512))
for standby in standbys:
    standby.start()
print(takeover(standbys[0], "--force"))
primary = group.primary(30)
assert primary, group.describe()


def commit_with_since():
    return isinstance(
        primary.call("COMMIT", "ID", "new", "SINCE", primary.call("VERSION")[0], "PUT", "n", 1), int
    )


assert until(commit_with_since, 20)
early = [primary.call(*request(i)) for i in range(500)]
print("while it is down:", early[0])
old.start()
assert group.whole()
until(lambda: group.primary().call(*request(0)) == first[0], 10)
late = [group.primary().call(*request(i)) for i in range(500)]
twice = sum(isinstance(reply, int) and reply != version for reply, version in zip(early, first))
finish(
    not twice and late == first,
    f"{twice} of 500 resends ran again; all got their first answer: {late == first}",
)
