"""A group is founded again under its name, as 'A majority is gone' says. Later etcd comes back from a backup
that is older than that. The primary should write its key again, so that a standby takes over when it dies.
CONTROL=1 takes etcd's backup after the second founding.
"""
import os
import shutil
import time

from group_rig import Group
from rig import TMP, finish


def back_up():
    group.etcd.kill()
    shutil.rmtree(f"{TMP}/etcd-backup", ignore_errors=True)
    shutil.copytree(group.etcd.dir, f"{TMP}/etcd-backup")
    group.etcd.start()


group = Group()
survivor, others = group.primary(), group.standbys()
back_up()
for member in group.members:
    member.kill()
assert survivor.tool("restore", "--force")[0] == 0
assert group.etcd.ctl("del", "/tidemark/north")[0] == 0
survivor.start()
for member in others:
    shutil.rmtree(member.dir)
    member.start()
assert group.whole()
if os.environ.get("CONTROL"):
    back_up()

group.etcd.kill()
shutil.rmtree(group.etcd.dir)
os.rename(f"{TMP}/etcd-backup", group.etcd.dir)
group.etcd.start()
time.sleep(6)
group.primary().kill()
primary = group.primary(20)
group.describe()
finish(
    bool(primary), "a standby took over" if primary else "no takeover in 20 s, with etcd and two members up"
)
