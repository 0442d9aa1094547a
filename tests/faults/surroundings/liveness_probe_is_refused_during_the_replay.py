"""A node's start takes long, since strace slows each read of its files. Meanwhile a primary, a follower over
TLS and a member must answer /healthz with no gap, also beside silent callers, say that they are not ready,
and write to their logs. A start that is asked to stop must not go on to its end. CONTROL=1 slows nothing.
"""
import http.client
import os
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import CONTROL, sh
from group_rig import Pair
from rig import BIN, TMP, Node, finish, free_port, until

words = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
sh(*words.split(), "-out", f"{TMP}/cert", "-keyout", f"{TMP}/key")
TLS = ssl.create_default_context(cafile=f"{TMP}/cert")


def get(node, path):
    if node is follower:
        connection = http.client.HTTPSConnection("127.0.0.1", node.http, timeout=10, context=TLS)
    else:
        connection = http.client.HTTPConnection("127.0.0.1", node.http, timeout=10)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    except OSError as error:
        return error
    finally:
        connection.close()


def start_slowly(node, seconds):
    """Holds up the first read of its data file."""
    delay = f"-e trace=pread64 -e inject=pread64:delay_enter={1 if CONTROL else seconds * 10**6}:when=1"
    node.program = ["strace", "-D", "-o", "/dev/null", "-P", f"{node.dir}/data", *delay.split(), BIN]
    os.truncate(node.log, 0)
    node.start(wait=0)


def faults_of(node):
    start_slowly(node, 12)
    if not until(lambda: get(node, "/healthz") == 200, 6):
        return [f"{node.name} did not answer"]
    faults = [] if CONTROL or get(node, "/readyz") == 503 else [f"{node.name} was ready too soon"]
    silent = [socket.create_connection(("127.0.0.1", node.http)) for _ in range(100)]
    while "takes clients" not in (said := Path(node.log).read_text()) and node.proc.poll() is None:
        if (status := get(node, "/healthz")) != 200:
            return [f"{node.name} answered {status}"]
    if not CONTROL and "still opening" not in said:
        faults.append(f"{node.name} logged only {said!r}")
    if not until(lambda: get(node, "/readyz") == 200, 40):
        faults.append(f"{node.name} never got ready")
    for caller in silent:
        caller.close()
    return faults


primary = Node("primary").init().primary()
follower = Node("follower").follower(primary.addr)
assert follower.reaches(primary.call("COMMIT", "PUT", "a", 1), 30)
os.rename(f"{TMP}/join.token", f"{TMP}/first.token")
follower.args += ["--tls-cert", f"{TMP}/cert", "--tls-key", f"{TMP}/key"]
follower.args[follower.args.index("--token-file") + 1] = f"{TMP}/first.token"
nodes = [primary, follower, Pair().standbys()[0]]
for node in nodes:
    node.kill()
    node.http = free_port()
    node.args += ["--http", f"127.0.0.1:{node.http}"]
with ThreadPoolExecutor() as pool:
    faults = sum(pool.map(faults_of, nodes), [])

primary.kill()
start_slowly(primary, 12)
until(lambda: get(primary, "/healthz") == 200, 6)
time.sleep(0.5)
code = primary.kill(signal.SIGTERM)
if code != 0 or not (CONTROL or "takes clients" not in Path(primary.log).read_text()):
    faults.append(f"a stop during the start exited with {code} after: {primary.tail()}")
primary.program = []
assert primary.start().call("GET", "a") == b"1"
finish(not faults, f"faults during slow starts: {faults}")
