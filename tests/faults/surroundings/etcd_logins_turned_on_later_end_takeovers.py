"""Three members use an etcd that asks for client certificates. As the manual says, they have a login and a
certificate with no common name. They start while etcd's authentication is off, as before it is rolled out, or
after etcd came back empty. Then the operator turns it on. When the primary is killed, a standby must take
over. CONTROL=1 turns it on before the members start.
"""
import os
import subprocess
import time
from pathlib import Path

from group_rig import Group
from rig import TMP, Node, finish, free_port, until

CONTROL = os.environ.get("CONTROL") == "1"
os.chdir(TMP)


def issue(name, subject, *more):
    words = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 9"
    words += f" -keyout {name}.key -out {name}.pem"
    subprocess.run(["openssl", *words.split(), "-subj", subject, *more], check=True, capture_output=True)


SIGNED = ["-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"]
issue("ca", "/CN=authority")
issue("server", "/CN=etcd1", *SIGNED, "-addext", "subjectAltName=IP:127.0.0.1")
issue("member", "/O=freight", *SIGNED)
Path("password").write_text("members-secret")

url, peer = f"https://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
etcd = Node("etcd")
etcd.proc = subprocess.Popen(
    f"etcd --name e --data-dir etcd-data --listen-client-urls {url} --advertise-client-urls {url} "
    f"--listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster e={peer} "
    "--cert-file server.pem --key-file server.key --trusted-ca-file ca.pem --client-cert-auth".split(),
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def ctl(words):
    reach = f"etcdctl --endpoints {url} --cacert ca.pem --cert member.pem --key member.key"
    return subprocess.run(
        f"{reach} {words}".split(), capture_output=True, env=os.environ | {"ETCDCTL_API": "3"}
    )


assert until(lambda: ctl("get x").returncode == 0, 30, 0.2)
for step in (
    "user add root:roots-secret",
    "user grant-role root root",
    "role add north",
    "role grant-permission north readwrite /tidemark/north",
    "user add members:members-secret",
    "user grant-role members north",
):
    assert ctl(step).returncode == 0, step
if CONTROL:
    assert ctl("auth enable").returncode == 0

group = Group.__new__(Group)
group.members = [Node("m1").init(), Node("m2"), Node("m3")]
for member in group.members:
    member.primary(
        *f"--group north --members {group.addrs} --key-file {TMP}/primary.key --cache-mb 16 --etcd {url} "
        f"--etcd-ca {TMP}/ca.pem --etcd-cert {TMP}/member.pem --etcd-key {TMP}/member.key "
        f"--etcd-user members --etcd-password-file {TMP}/password".split()
    )
assert group.whole(40), "the group did not form"
if not CONTROL:
    assert ctl("auth enable").returncode == 0
assert ctl("--user members:members-secret get /tidemark/north").returncode == 0, "the login is wrong"

time.sleep(8)
primary = group.primary()
assert isinstance(primary.call("COMMIT", "PUT", "cargo", 1), int)
primary.kill()
began = time.time()
heir = group.primary(45)
troubles = {member.status()["group"].get("etcd_trouble") for member in group.members if member is not primary}
took = time.time() - began
finish(
    heir,
    f"{heir.name} took over after {took:.1f} s" if heir else f"nobody leads after {took:.0f} s: {troubles}",
)
