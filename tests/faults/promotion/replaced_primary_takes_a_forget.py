"""`forget follower` is run on a primary that was replaced and is fenced. It must exit 6, or else the new
primary must forget that follower. CONTROL=1 runs it on the new primary.
"""
import subprocess
import time

from faults import CONTROL, promote, put
from rig import BIN, Node, finish, until

old, standby, sunk = Node("old").init().primary(), Node("standby"), Node("sunk")
version = put(old, "k", 1)
assert all(node.follower(old.addr).reaches(version, 20) for node in (standby, sunk))
time.sleep(3)
sunk.kill(), old.kill()
code, out = promote(standby, "--abandon")
assert code == 0, out
standby.primary(), old.start()
assert until(lambda: old.status()["state"] == "fenced", 30)


def listed():
    return b'"sunk"' in standby.call("STATUS", "FLEET")


assert listed()
asked = standby if CONTROL else old
code = subprocess.run([BIN, "forget", "follower", "sunk", "--address", f"127.0.0.1:{asked.port}"]).returncode
finish(code == 6 or (code == 0 and not listed()), f"forget exits {code}; still listed: {listed()}")
