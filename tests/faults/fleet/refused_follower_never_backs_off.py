"""A follower on a metered link has --pace 1h, and its token is revoked. Each call costs it a handshake.

Half a minute later it should use under 300 bytes a second. CONTROL=1 revokes nothing.
"""
import subprocess
import time
from pathlib import Path

from faults import CONTROL
from rig import BIN, Node, finish


def sent():
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


primary, ship = Node("primary").init().primary(), Node("ship")
ship.relays = False
ship.follower(primary.addr, "--pace", "1h")
assert ship.reaches(1, 10)
if not CONTROL:
    subprocess.run([BIN, "token", "revoke", "join", "--address", f"127.0.0.1:{primary.port}"], check=True)
time.sleep(30)
before = sent()
time.sleep(30)
rate = (sent() - before) / 30
finish(rate < 300, f"the link carries {rate:.0f} B/s, or {rate * 2.592e-3:.1f} GB in 30 days")
