"""etcd has passwords with --bcrypt-cost 12 (COST), so one login takes a fraction of a second. It restarts,
which ends its tokens, and the primary dies.

A standby should log in again and take over. CONTROL=1 uses the least cost.
"""
import os
import time
import urllib.request

from faults import CONTROL
from group_rig import Group
from rig import TMP, Node, finish

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])

os.environ["ETCD_BCRYPT_COST"] = "4" if CONTROL else os.environ.get("COST", "12")

open(f"{TMP}/etcd.password", "w").write("tide\n")
group = Group(
    size=0, options=("--cache-mb", 64, "--etcd-user", "root", "--etcd-password-file", f"{TMP}/etcd.password")
)
for words in ("user add root:tide", "user grant-role root root", "auth enable"):
    assert group.etcd.ctl("--command-timeout", "10s", *words.split())[0] == 0
began = time.time()
urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
    f"{group.etcd.url}/v3/auth/authenticate", b'{"name":"root","password":"tide"}'
)
login = time.time() - began
print(f"one login takes {login:.2f} s")
group.enlist(Node("m1").init()), group.enlist(Node("m2"))
if not group.primary(40):
    group.describe()
    finish(False, f"one login takes {login:.2f} s, and the group is not founded in 40 s")
group.enlist(Node("m3"))
assert group.whole()
old = group.primary()
group.etcd.kill()
old.kill()
group.etcd.ctl = lambda *_: (0, "")
group.etcd.start()
began = time.time()
new = group.primary(40)
group.describe()
finish(new, f"{new.name if new else 'nobody'} leads after {time.time() - began:.1f} s")
