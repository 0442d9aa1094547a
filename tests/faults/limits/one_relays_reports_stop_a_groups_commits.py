"""A group of three (needs etcd on PATH). A holder of an ordinary follower's token acts as a relay on the
documented wire format: every 2 s it calls whichever member is the primary, and reports 40,000 followers with
short names (5 MB). A token may misstate status, but commits must go on, under one primary. CONTROL=1 reports
1,000 followers.
"""
# Needs idle cores
import os
import re
import socket
import ssl
import subprocess
import threading
import time

from rig import TMP, Node, finish, until
from wire import hello, report, reports

COUNT, SECONDS = 1000 if os.environ.get("CONTROL") else 40000, 40
etcd, members = Node("etcd"), [Node(f"member{i}") for i in range(3)]
url, peer = f"http://127.0.0.1:{etcd.port}", f"http://{etcd.addr}"
etcd.proc = subprocess.Popen(
    [
        "etcd",
        "--data-dir",
        etcd.dir,
        "--listen-client-urls",
        url,
        "--advertise-client-urls",
        url,
        "--listen-peer-urls",
        peer,
        "--initial-advertise-peer-urls",
        peer,
        "--initial-cluster",
        f"default={peer}",
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
members[0].init()
for member in members:
    member.primary("--etcd", url, "--group", "north", "--key-file", f"{TMP}/primary.key", "--cache-mb", 32)
assert until(lambda: members[0].status()["group"]["members"] == 3, 30)
certificate, _, key = re.findall(r"-----BEGIN.*?-----END[^\n]*\n", open(f"{TMP}/join.token").read(), re.S)
open(f"{TMP}/ship.pem", "w").write(certificate + key)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
tls.load_cert_chain(f"{TMP}/ship.pem")
tls.set_alpn_protocols(["tidemark/5"])
frames = [hello(b"ship")]
frames += [
    reports(report(first + i, b"ship-%d" % (first + i), b"join") for i in range(min(4000, COUNT)))
    for first in range(2, COUNT + 2, 4000)
]
stream, links, acknowledged = b"".join(len(f).to_bytes(4, "little") + f for f in frames), [], [time.time()]
end = time.time() + SECONDS


def relay(member):
    while time.time() < end:
        try:
            if member.status()["role"] == "primary":
                links.append(tls.wrap_socket(socket.create_connection(("127.0.0.1", member.fleet), 2)))
                links[-1].sendall(stream)
                time.sleep(2)
        except OSError:
            pass
        time.sleep(0.1)


def write(member):
    while time.time() < end:
        if isinstance(member.call("COMMIT", "PUT", "a", "1", timeout=1), int):
            acknowledged.append(time.time())
        time.sleep(0.05)


threads = [threading.Thread(target=work, args=(member,)) for work in (relay, write) for member in members]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
times = sorted(acknowledged + [end])
gaps, term = [b - a for a, b in zip(times, times[1:])], max(member.status()["term"] for member in members)
finish(
    max(gaps) < 2 and term == 1,
    (
        f"no commit for {sum(g for g in gaps if g > 1):.0f} of {SECONDS} s, {max(gaps):.1f} s on end; "
        f"{len(acknowledged) - 1} were acknowledged, and the term is {term}"
    ),
)
