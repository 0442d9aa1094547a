"""Three members log in to etcd. It comes back empty, as the manual allows, and so has no authentication, in
which case etcdctl with the same login works. After a rolling restart of the standbys the primary is killed. A
standby must take over.
CONTROL=1 enables authentication again.
"""
import shutil
import time
from pathlib import Path

from command_rig import commit
from faults import CONTROL
from group_rig import Group
from rig import TMP, Node, finish


def enable_logins():
    for words in ("user add root:secret", "user grant-role root root", "auth enable"):
        assert group.etcd.ctl("--command-timeout=20s", *words.split())[0] == 0, words


Path(TMP, "password").write_text("secret")
group = Group(0, options=("--cache-mb", 16, "--etcd-user", "root", "--etcd-password-file", f"{TMP}/password"))
enable_logins()
group.enlist(Node("m1").init())
group.enlist(Node("m2")), group.enlist(Node("m3"))
assert group.whole(60)
group.etcd.kill(), shutil.rmtree(group.etcd.dir), group.etcd.start()
if CONTROL:
    enable_logins()
assert group.etcd.ctl("--command-timeout=20s", "--user", "root:secret", "put", "x", "y")[0] == 0
for member in group.standbys():
    member.stop(), member.start()
    assert group.whole(60)
time.sleep(6)
commit(primary := group.primary(), "PUT", "cargo", 1)
primary.kill()
heir = group.primary(30)
troubles = [member.status()["group"].get("etcd_trouble") for member in group.members if member is not primary]
finish(heir, f"after 30 s the primary is {heir and heir.name}; {troubles}")
