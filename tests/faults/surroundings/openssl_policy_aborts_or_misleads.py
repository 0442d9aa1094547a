"""The host's openssl.cnf changes the defaults of TLS, or rules out algorithms that Tidemark needs.

Under the first, a primary and its follower must work. Under the second they must exit and name the cause, and
`verify` must not call a sound backup damaged. CONTROL=1 uses an empty configuration.
"""
import os

from faults import CONTROL, put
from group_rig import command
from rig import TMP, Node, finish

DEFAULTS = [
    "MaxProtocol = TLSv1.2",
    "Protocol = -TLSv1.3",
    "CipherString = DEFAULT@SECLEVEL=3",
    "CipherString = DEFAULT@SECLEVEL=4",
    "Groups = P-384\nSignatureAlgorithms = RSA+SHA384\nClientSignatureAlgorithms = RSA+SHA384",
]
BANS = [
    "alg_section = a\n[a]\ndefault_properties = fips=yes",
    "providers = p\n[p]\nbase = b\n[b]\nactivate = 1",
    "random = r\n[r]\nrandom = NO-SUCH-DRBG",
]


def configure(text):
    with open(f"{TMP}/openssl.cnf", "w") as conf:
        conf.write(f"openssl_conf = top\n[top]\n{'' if CONTROL else text}\n")
    os.environ["OPENSSL_CONF"] = conf.name


primary = Node("primary").init().primary()
ship = Node("ship").follower(primary.addr)
assert command("backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup")[0] == 0
wrong = []
for ban in [] if CONTROL else BANS:
    configure(ban)
    for node in (primary, ship):
        node.stop()
        if node.start().proc.poll() != 1 or "openssl.cnf" not in node.tail(1):
            wrong.append((ban, node.proc.poll(), node.tail(1)))
    code, words = command("verify", f"{TMP}/backup")
    if code != 0 and (code != 1 or "openssl.cnf" not in words):
        wrong.append((ban, code, words))
for defaults in DEFAULTS:
    configure(f"ssl_conf = s\n[s]\nsystem_default = d\n[d]\n{defaults}")
    for node in (primary, ship):
        node.stop()
        node.start()
    if not ship.reaches(put(primary, "cargo", defaults), 30):
        wrong.append((defaults, ship.tail(1)))
finish(not wrong, f"wrong outcomes: {wrong}")
