"""What a follower costs on a thin link, in IP bytes both ways. As root, it makes a network of its own.

usage: thin_link.py transfer|restarts|idle|refused|unanswered|stall|sea|relay [SECONDS]

For a transfer, SIZE in the environment gives its bytes, and QUEUE the seconds that its link can hold.
"""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

if not os.environ.get("UNSHARED"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"UNSHARED": "1"})
sys.path.append(str(Path(__file__).resolve().parents[2] / "faults"))
from rig import BIN, Node, until  # noqa: E402

NEAR, FAR = "10.9.0.1", "10.9.0.2"


class Link:
    """A packet for FAR comes back as one from there, so both ends are the kernel's own TCP."""

    def __init__(self, kbit, round_trip, loss, queue, shore):
        self.rate, self.delay, self.loss, self.queue = kbit * 125, round_trip / 2, loss, queue
        self.shore = {node.fleet for node in shore}
        self.bytes = self.overflow = 0
        self.dead_ports = set()
        self.tunnel = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.tunnel, 0x400454CA, struct.pack("16sH", b"thin", 0x1001))
        for words in ("link set lo up", f"addr add {NEAR} peer {FAR} dev thin", "link set thin up"):
            subprocess.run(["ip", *words.split()], check=True)
        threading.Thread(target=self.carry, daemon=True).start()

    def carry(self):
        flying, busy = [], {True: 0.0, False: 0.0}
        while True:
            wait = max(flying[0][0] - time.time(), 0) if flying else None
            if not select.select([self.tunnel], [], [], wait)[0]:
                os.write(self.tunnel, heapq.heappop(flying)[1])
                continue
            packet, now = os.read(self.tunnel, 2000), time.time()
            ports = struct.unpack("!HH", packet[20:24])
            down = ports[0] in self.shore
            if packet[0] != 0x45:
                continue
            if busy[down] - now > self.queue:
                self.overflow += len(packet)
                continue
            self.bytes += len(packet)
            busy[down] = max(busy[down], now) + len(packet) / self.rate
            if random.random() >= self.loss and not self.dead_ports & set(ports):
                turned = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                heapq.heappush(flying, (busy[down] + self.delay, turned))

    def drop_every(self, seconds):
        while True:
            time.sleep(seconds)
            subprocess.run(["ss", "-K", "dst", FAR], capture_output=True, check=True)

    def rate_over(self, seconds):
        before = self.bytes
        time.sleep(seconds)
        return (self.bytes - before) / seconds


def ashore(node):
    node.relays = False
    return "--fleet-listen", f"0.0.0.0:{node.fleet}"


def transfer():
    size = int(os.environ.get("SIZE", 1_000_000))
    last = primary.call(
        "COMMIT", *[x for n in range(size // 500) for x in ("PUT", f"k{n:06}", os.urandom(500))]
    )
    threading.Thread(target=link.drop_every, args=[45], daemon=True).start()
    began = time.time()
    ship.follower(address)
    for node in (ship, primary) if CASE == "restarts" else ():
        time.sleep(70)
        node.kill()
        node.start()
    done = ship.reaches(last, SECONDS or 900)
    print(f"done: {done} after {time.time() - began:.0f} s at", ship.status()["transfer"])
    print(f"{link.bytes / size:.2f} times its size, and {link.overflow / size:.2f} overflowed the queue")


def quiet():
    ship.follower(address, "--pace", "1m")
    assert ship.reaches(1, 30)
    if CASE == "refused":
        subprocess.run([BIN, "token", "revoke", "join", "--address", f"127.0.0.1:{primary.port}"], check=True)
    if CASE == "unanswered":
        link.dead_ports = {primary.fleet}
    time.sleep({"idle": 15, "refused": 620, "unanswered": 150}[CASE])
    rate = link.rate_over(SECONDS or 570)
    print(f"{rate:.1f} B/s, or {rate * 2.592:.0f} MB in 30 days; it is", ship.status()["state"])


def stall():
    ship.follower(address, "--pace", "1m")
    assert ship.reaches(1, 30)
    link.dead_ports = {primary.fleet}
    time.sleep(SECONDS or 70)
    link.dead_ports, began = set(), time.time()
    until(lambda: ship.status()["last_contact_ms"] < 1000, 60)
    print(f"used after {time.time() - began:.1f} s;", ship.tail(3))


def sea():
    def commit():
        while True:
            primary.call("COMMIT", "PUT", f"k{random.randrange(2000)}", os.urandom(50))
            time.sleep(0.05)

    threading.Thread(target=commit, daemon=True).start()
    relay.follower(primary.addr, *ashore(relay))
    assert relay.reaches(1, 30)
    ship.follower(f"{FAR}:{relay.fleet},{address}", "--pace", "10s")
    time.sleep(25 + random.random() * 10)
    began, before, lag = time.time(), link.bytes, 0
    if CASE == "relay":
        link.dead_ports = {relay.fleet}
        until(lambda: ship.status()["source"] == address, 60)
        return print(f"on another source after {time.time() - began:.1f} s")
    while time.time() - began < (SECONDS or 100):
        lag = max(lag, ship.status()["lag_ms"])
        time.sleep(0.2)
    print(f"{(link.bytes - before) / 125 / (time.time() - began):.1f} kbit/s for 8 of values; lag {lag} ms")


CASE, SECONDS = sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 0
primary, relay, ship = Node("primary"), Node("relay"), Node("ship")
ship.relays = False
run = {"transfer": transfer, "restarts": transfer, "stall": stall, "sea": sea, "relay": sea}.get(CASE, quiet)
shape = (64, 1.5, 0.01, float(os.environ.get("QUEUE", 0.05))) if run is transfer else (128, 0.7, 0.005, 1)
link = Link(*shape, (primary, relay))
primary.init().primary(*ashore(primary))
address = f"{FAR}:{primary.fleet}"
run()
print(f"in all {link.bytes:,} bytes; the follower counts {ship.status().get('month_bytes', 0):,}")
