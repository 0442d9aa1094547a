"""Nine programs on one host still have their users' old passwords, and keep trying them. Nobody guesses.
Repeats of an outdated password are not to wait, so 360 of them must take far less than the 31 s that as many
guesses would.
CONTROL=1 has eight programs.
"""
import time
from pathlib import Path

from faults import CONTROL
from rig import TMP, Node, finish, until

users = [f"service{i}" for i in range(8 if CONTROL else 9)]
Path(TMP, "users").write_text("".join(f"user {name} on >new-password ~* +@read\n" for name in users))
node = Node("p").init()
node.args = ["primary", "--users-file", f"{TMP}/users"]
node.start(wait=0)
assert until(lambda: node.call("AUTH", users[0], "new-password") == b"OK", 20)
began = time.time()
for turn in range(360):
    assert node.call("AUTH", users[turn % len(users)], "old-password").startswith("NOAUTH")
seconds = time.time() - began
finish(seconds < 15, f"360 repeats of {len(users)} outdated logins took {seconds:.1f} s")
