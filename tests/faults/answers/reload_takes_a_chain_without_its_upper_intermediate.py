"""A node's certificate comes with two intermediates, as from a company's issuing and policy authorities, or
with a cross-signed root. A renewal lacks the upper one, has a stranger in its place, or is cut short inside
that one's first line. No client could verify those, and yet the node must stay reachable.
CONTROL=1 gives it whole chains.
"""
import signal
from pathlib import Path

from faults import CONTROL, sh
from group_rig import command
from rig import TMP, Node, finish, until


def issue(name, issuer=None, extension="basicConstraints=critical,CA:TRUE"):
    signer = ["-CA", f"{TMP}/{issuer}.pem", "-CAkey", f"{TMP}/{issuer}.key"] if issuer else []
    files = ["-keyout", f"{TMP}/{name}.key", "-out", f"{TMP}/{name}.pem", "-config", "/dev/null"]
    sh(
        *"openssl req -x509 -newkey ed25519 -nodes -subj".split(),
        f"/CN={name}",
        *signer,
        *files,
        "-addext",
        extension,
    )
    return Path(TMP, f"{name}.pem").read_text()


def renew(rest):
    Path(TMP, "chain.pem").write_text(
        issue("node", "issuing", "subjectAltName=IP:127.0.0.1") + issuing + rest
    )


def reload():
    def said():
        return sum(" reloaded " in line or "cannot reload" in line for line in open(node.log))

    before = said()
    node.proc.send_signal(signal.SIGHUP)
    assert until(lambda: said() > before, 20)


def works():
    return command("status", f"127.0.0.1:{node.port}", "--tls-ca", f"{TMP}/root.pem")[0] == 0


issue("root")
policy, stranger, issuing = issue("policy", "root"), issue("stranger", "root"), issue("issuing", "policy")
node = Node("primary").init()
node.args = ["primary", "--tls-cert", f"{TMP}/chain.pem", "--tls-key", f"{TMP}/node.key"]
taken = []
for flaw, rest in {"missing": "", "replaced": stranger, "cut short": policy[:20]}.items():
    renew(policy)
    node.start(wait=0)
    assert until(works, 20)
    renew(policy if CONTROL else rest)
    reload()
    if not works():
        taken.append(flaw)
    node.kill()
finish(not taken, f"no client could connect after a reload whose upper intermediate was: {taken}")
