"""A node with a good certificate is given an expired one, and SIGHUP.

No client can use that, so it should keep the good one and say why. Needs libfaketime. CONTROL=1
gives it a valid one.
"""
import signal
import subprocess
import time

from faults import CONTROL, sh
from rig import BIN, TMP, Node, finish, until


def issue(age):
    sh(
        "env",
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1",
        f"FAKETIME={age}",
        "openssl",
        "req",
        "-x509",
        "-CA",
        f"{TMP}/ca.pem",
        "-CAkey",
        f"{TMP}/ca.key",
        "-newkey",
        "ed25519",
        "-nodes",
        "-days",
        30,
        "-subj",
        "/CN=hq",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-keyout",
        f"{TMP}/key.pem",
        "-out",
        f"{TMP}/cert.pem",
    )


sh(
    "openssl",
    "req",
    "-x509",
    "-newkey",
    "ed25519",
    "-nodes",
    "-subj",
    "/CN=ca",
    "-keyout",
    f"{TMP}/ca.key",
    "-out",
    f"{TMP}/ca.pem",
)
issue("-1d")
node = Node("primary").init()
node.args = ["primary", "--tls-cert", f"{TMP}/cert.pem", "--tls-key", f"{TMP}/key.pem"]
node.start(wait=0)


def status():
    return subprocess.run(
        [BIN, "status", f"127.0.0.1:{node.port}", "--tls-ca", f"{TMP}/ca.pem"], capture_output=True, text=True
    )


assert until(lambda: status().returncode == 0, 10)
issue("-2d" if CONTROL else "-60d")
node.proc.send_signal(signal.SIGHUP)
time.sleep(1.5)
done = status()
print(node.tail(2))
finish(
    done.returncode == 0 and (CONTROL or "expired" in node.tail(5)),
    f"after the reload a client exits {done.returncode}: {done.stderr.strip()}",
)
