"""A group's primary dies, and etcd's leader freezes just as the standbys send their claims.

The other servers pass those on to their leader, and hold them for 7 s, although they soon elect another. The
takeover must follow their election. CONTROL=1 freezes another server.
"""
import atexit
import json
import signal
import subprocess
import time

from faults import CONTROL
from fronts import front
from group_rig import Group
from rig import TMP, Node, finish, free_port, until

clients, peers = ([f"127.0.0.1:{free_port()}" for _ in range(3)] for _ in range(2))
servers = {}
for number, (client, peer) in enumerate(zip(clients, peers)):
    words = [f"--name=e{number}", f"--data-dir={TMP}/e{number}"]
    words += [f"--{kind}-client-urls=http://{client}" for kind in ("listen", "advertise")]
    words += [f"--{kind}-peer-urls=http://{peer}" for kind in ("listen", "initial-advertise")]
    words += ["--initial-cluster=" + ",".join(f"e{n}=http://{each}" for n, each in enumerate(peers))]
    servers[client] = subprocess.Popen(["etcd", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(servers[client].kill)


def leads(client):
    words = ["etcdctl", "--endpoints", client, "endpoint", "status", "-w", "json"]
    rows = json.loads(subprocess.run(words, capture_output=True).stdout or "null")
    return rows and rows[0]["Status"].get("leader") == rows[0]["Status"]["header"]["member_id"]


def admit(request):
    if victim and b"/txn" in request and b"%d" % (2**63 - 1) not in request:
        time.sleep(0.4)  # until both standbys have sent one
        servers[victim].send_signal(signal.SIGSTOP)
    return True


victim = None
group = Group(size=0)
group.etcd.kill()
group.etcd.url = ",".join(f"http://{front(client, admit)}" for client in clients)
for node in (Node("m1").init(), Node("m2"), Node("m3")):
    group.enlist(node)
assert group.whole()
chosen = next(client for client in clients if bool(leads(client)) != CONTROL)
group.primary().kill()
victim, began = chosen, time.time()
assert until(lambda: any(leads(client) for client in clients if client != victim), 30)
elected = time.time() - began
new = group.primary(30)
took = time.time() - began
finish(new and took < elected + 3, f"etcd had a leader after {elected:.1f} s, and the group after {took:.1f}")
