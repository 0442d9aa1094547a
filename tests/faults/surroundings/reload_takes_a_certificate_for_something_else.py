"""A node is given certificates for another host, for none, and for another use, each with SIGHUP.

It must keep the one that works, and still take a renewal that adds a name. CONTROL=1 gives it only that.
"""
import signal

from faults import CONTROL, sh
from group_rig import command
from rig import TMP, Node, finish, until

OWN = "subjectAltName=IP:127.0.0.1"
WRONG = [["subjectAltName=DNS:other.test"], [], [OWN, "keyUsage=critical,cRLSign"]]
MAKE = "openssl req -x509 -newkey ed25519 -nodes".split()


def issue(*extensions):
    words = f"-subj /CN=hq -CA {TMP}/ca.pem -CAkey {TMP}/ca.key -keyout {TMP}/key.pem -out {TMP}/cert.pem"
    sh(*MAKE, *words.split(), *(word for each in extensions for word in ("-addext", each)))


def works():
    return command("status", f"127.0.0.1:{node.port}", "--tls-ca", f"{TMP}/ca.pem")[0] == 0


def reloads():
    return [line for line in open(node.log) if " reloaded " in line or "cannot reload" in line]


def is_taken(*extensions):
    issue(*extensions)
    before = len(reloads())
    node.proc.send_signal(signal.SIGHUP)
    return "cannot" not in until(lambda: reloads()[before:], 10)[0]


sh(*MAKE, "-subj", "/CN=ca", "-keyout", f"{TMP}/ca.key", "-out", f"{TMP}/ca.pem")
issue(OWN)
node = Node("primary").init()
node.args = ["primary", "--tls-cert", f"{TMP}/cert.pem", "--tls-key", f"{TMP}/key.pem"]
node.start(wait=0)
assert until(works, 10)
for extensions in [] if CONTROL else WRONG:
    if is_taken(*extensions) or not works():
        finish(False, f"it took a certificate with {extensions}")
finish(is_taken(f"{OWN},DNS:hq.test") and works(), node.tail(4))
