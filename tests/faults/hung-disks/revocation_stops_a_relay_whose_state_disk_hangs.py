"""The disk of a relay's state directory hangs, and then a token is revoked. The relay must pass that on to
the relay below it, which then refuses the token. CONTROL=1 lets nothing hang.
"""
import time

from faults import CONTROL, own_mounts, put, sh

own_mounts()
from hanging_disk import hang, mount
from rig import BIN, TMP, Node, finish, until

disk = mount()
primary, upper, lower, thief = Node("primary").init().primary(), Node("upper"), Node("lower"), Node("thief")
address = f"127.0.0.1:{primary.port}"
sh(BIN, "token", "issue", "ship", "--address", address, "--output", f"{TMP}/ship.token")
upper.state = f"{disk}/upper"
version = put(primary, "cargo", 1)
assert upper.follower(primary.addr).reaches(version, 20)
assert lower.follower(upper.addr, "--source", upper.addr).reaches(version, 20)
time.sleep(3)
hang("" if CONTROL else "all")
sh(BIN, "token", "revoke", "ship", "--address", address)
time.sleep(2)
thief.args = ["follower", "--primary", lower.addr, "--token-file", f"{TMP}/ship.token"]
thief.start()
refused = until(lambda: "has been revoked" in thief.tail(20), 6)
hang("")
finish(refused, f"the revoked follower says: {thief.tail(1)}")
