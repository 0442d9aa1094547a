"""A follower that a relay was feeding is restarted while the primary is down. The relay has newer versions.

It should get what the relay has: DIR/fleet lists the relay's address. As in the manual, --primary names only
the primary. CONTROL=1 adds the relay to --primary, as the project's own tests do.
"""
import os
import time

from rig import TMP, Node, finish, until

primary = Node("primary").init().primary("--max-children", 1)
version = primary.call("COMMIT", "PUT", "cargo", 1)
relay = Node("relay").follower(primary.addr)
assert relay.reaches(version, 20)
time.sleep(2)
ship = Node("ship")
ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
ship.start()
assert ship.reaches(version, 20) and until(lambda: ship.status()["source"] == relay.addr, 20)
time.sleep(3)
ship.stop()
assert relay.addr.encode() in open(f"{ship.dir}/fleet", "rb").read()

version = primary.call("COMMIT", "PUT", "cargo", 2)
assert relay.reaches(version, 20)
primary.kill()
if os.environ.get("CONTROL"):
    ship.args[2] += f",{relay.addr}"
ship.start()
caught_up = ship.reaches(version, 45)
status = ship.status()
finish(
    bool(caught_up),
    f"the relay has version {version}, and the follower {status['version']} ({status['state_reason']})",
)
