"""A company's certificates come from an issuing authority below its root, and that authority's file is what
its services are given. etcdctl takes it. A group is given it as `--etcd-ca`, and `status` as `--tls-ca`.

The manual calls these "the authority of etcd's certificates", and says that a command trusts "this one". So
the group must form, and `status` must answer. A member that refuses the file at its start, with exit code 2,
is right too, and so is a command that does.
CONTROL=1 gives both the root.
"""
import os
import subprocess

from faults import CONTROL, sh
from group_rig import command
from rig import TMP, Node, finish, free_port, until

os.chdir(TMP)


def issue(name, extension, issuer=None):
    words = (
        f"openssl req -x509 -newkey rsa:2048 -noenc -subj /CN={name} -keyout {name}.key -out {name}.pem"
    ).split()
    signer = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    sh(*words, "-config", "/dev/null", "-addext", extension, *signer)


issue("root", "basicConstraints=critical,CA:true")
issue("issuing", "basicConstraints=critical,CA:true", "root")
issue("server", "subjectAltName=IP:127.0.0.1", "issuing")
sh("sh", "-c", "cat server.pem issuing.pem > chain.pem")
authority = "root.pem" if CONTROL else "issuing.pem"

etcd, url, peer = Node("etcd"), f"https://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
words = (
    f"etcd --name e --data-dir etcd --listen-client-urls {url} --advertise-client-urls {url}"
    f" --listen-peer-urls {peer}"
)
words += (
    f" --initial-advertise-peer-urls {peer} --initial-cluster e={peer} --cert-file chain.pem --key-file"
    " server.key"
)
etcd.proc = subprocess.Popen(words.split(), stderr=subprocess.DEVNULL)
ask = f"env ETCDCTL_API=3 etcdctl --endpoints {url} --cacert {authority} get x".split()
assert until(lambda: subprocess.run(ask, capture_output=True).returncode == 0, 30)

member, web = Node("m1").init(), f"127.0.0.1:{free_port()}"
member.args = ["primary", "--group", "north", "--etcd", url, "--etcd-ca", authority, "--http", web]
member.args += ["--tls-cert", "chain.pem", "--tls-key", "server.key"]
second = Node("m2")
second.args = [*member.args[:7], "--key-file", f"{TMP}/primary.key"]
member.start(wait=0), second.start(wait=0)
ready = ["curl", "-fs", "--noproxy", "*", "--cacert", authority, f"https://{web}/primaryz"]
formed = until(
    lambda: member.proc.poll() == 2 or subprocess.run(ready, capture_output=True).returncode == 0, 20, 0.3
)
if member.proc.poll() == 2:
    finish(not CONTROL, f"the member refuses to start: {member.tail(1)}")
code, said = command("status", f"127.0.0.1:{member.port}", "--tls-ca", authority)
finish(
    formed and code in (0, 2),
    f"the group has {'a' if formed else 'no'} primary; status exits {code}: {said[:150]}",
)
