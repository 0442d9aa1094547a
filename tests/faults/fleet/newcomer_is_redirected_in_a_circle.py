"""The primary is reached through a TCP forwarder, as behind a load balancer or a container's published port.

A relay on another machine listens on 0.0.0.0 with the usual port and has no --advertise, so the primary lists
it at the address that it called from: the forwarder's, which leads to the primary itself. The primary is
full, and sends a newcomer there. A follower that cannot reach the relays that it is given should be fed by
the primary. The machines are network namespaces of the script's own, so it needs root.
CONTROL=1 lets the relay listen on another port, where nothing answers on the forwarder's address.
"""
import os
import sys

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
import json
import socket
import subprocess
import threading
import time

from rig import BIN, TMP, Node, finish, free_port, until

depot = Node("machine")
depot.proc = subprocess.Popen(["unshare", "-n", "sleep", "600"])
time.sleep(0.5)
there = f"nsenter -n -t {depot.proc.pid}"
subprocess.run(
    (
        f"ip link set lo up && ip link add name hq type veth peer name depot netns {depot.proc.pid} && "
        f"ip addr add 10.9.0.1/24 dev hq && ip link set hq up && {there} ip link set lo up && "
        f"{there} ip addr add 10.9.0.2/24 dev depot && {there} ip link set depot up"
    ),
    shell=True,
    check=True,
)

primary = Node("primary").init()
primary.addr = f"10.9.0.1:{primary.fleet}"
primary.primary("--max-children", 1)
version = primary.call("COMMIT", "PUT", "cargo", 1)
port, calls = free_port(), []
public, listener = f"10.9.0.1:{port}", socket.create_server(("10.9.0.1", port))


def carry(one, other):
    try:
        while data := one.recv(1 << 16):
            other.sendall(data)
        other.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def forward():
    while True:
        try:
            ends = listener.accept()[0], socket.create_connection(("10.9.0.1", primary.fleet))
        except OSError:
            continue
        calls.append(time.time())
        for pair in ends, ends[::-1]:
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=pair, daemon=True).start()


threading.Thread(target=forward, daemon=True).start()
relay = Node("relay")
relay.proc = subprocess.Popen(
    [
        *there.split(),
        BIN,
        "follower",
        relay.dir,
        "--state-dir",
        relay.state,
        "--name",
        "relay",
        "--primary",
        public,
        "--token-file",
        f"{TMP}/join.token",
        "--listen",
        f"127.0.0.1:{relay.port}",
        "--fleet-listen",
        f"0.0.0.0:{relay.fleet if os.environ.get('CONTROL') else port}",
    ],
    stderr=open(relay.log, "ab"),
)
assert until(
    lambda: [
        row for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"] if row["state"] == "in_step"
    ],
    20,
)

calls.clear()
began = time.time()
ship = Node("ship").follower(public)
fed = ship.reaches(version, 20)
status = ship.status()
print(ship.tail(2))
finish(
    bool(fed),
    (
        f"after {time.time() - began:.1f} s and {len(calls)} calls to the primary, the newcomer is "
        f"{status['state']} at version {status['version']} of {version}"
    ),
)
