"""A follower with a long `--pace` below a relay is told of a restore, and goes on serving the abandoned
version until its pace is over.
"""
import subprocess
import time

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish, until

primary = Node("primary").init().primary()
read(primary, "k")
put(primary, "k", "good")
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup"], check=True, capture_output=True)
version = put(primary, "k", "bad")
relay = Node("relay").follower(primary.addr)
assert relay.reaches(version, 10)
ship = Node("ship").follower(relay.addr, *([] if CONTROL else ["--pace", "1h"]))
assert ship.reaches(version, 10)
time.sleep(2)
primary.stop()
code, said = primary.tool("restore", "--from", f"{TMP}/backup", "--force")
assert code == 0, said
primary.start()
assert until(lambda: read(relay, "k")[2] == [b"good"], 20)
right = until(lambda: ship.call("READ", "k")[2] != [b"bad"], 30)
status = ship.status()
finish(right, f"it reads {ship.call('READ', 'k')} and says {status['state']} '{status['state_reason']}'")
