"""A token is revoked while a relay is down. The primary then starts without its witness, and is fenced, or
with a copy of it, and waits for a ship at sea. The relay returns and calls it. It must then refuse the token.
CONTROL=1 starts the primary as it was.
"""
import shutil
import time

from faults import CONTROL, copy_out, put, sh
from rig import BIN, TMP, Node, finish, until

fed = []
for fault in ("lost", "copied"):
    primary = Node(f"primary-{fault}").init().primary()
    relay, ship, thief = (Node(f"{name}-{fault}") for name in ("relay", "ship", "thief"))
    address, token = f"127.0.0.1:{primary.port}", f"{TMP}/{fault}.token"
    sh(BIN, "token", "issue", "stolen", "--address", address, "--output", token)
    version = put(primary, "k", "secret")
    assert all(node.follower(primary.addr).reaches(version, 20) for node in (relay, ship))
    time.sleep(2)
    relay.stop(), ship.stop()
    sh(BIN, "token", "revoke", "stolen", "--address", address)
    primary.stop()
    if not CONTROL:
        shutil.rmtree(primary.state) if fault == "lost" else copy_out(primary.state)()
    primary.start(), relay.start()
    time.sleep(4)
    assert CONTROL or primary.status()["state"] != "serving"
    primary.stop()
    thief.args = ["follower", "--primary", relay.addr, "--token-file", token]
    thief.start()
    fed += [fault] * (not until(lambda: "has been revoked" in thief.tail(20), 6))
finish(not fed, f"the relay took the revoked token where the primary's witness was: {fed}")
