"""One standby of three dies, and the other restarts before that one is away. The primary's status says to run
`takeover --force` on it, and that must work.
"""
from group_rig import Pair, takeover
from rig import finish, until

group = Pair(3)
primary = group.primary()
dead, restarted = group.standbys()
assert isinstance(primary.call("COMMIT", "PUT", "cargo", "aboard"), int)
dead.kill()
restarted.kill()
restarted.start()
assert until(lambda: "--force` on this member" in primary.status()["state_reason"], 20), group.describe()
code, words = takeover(primary, "--force")
if code != 0:
    finish(False, f"the takeover that status asks for exits with {code}: {words}")
reply = primary.call("COMMIT", "IF", "cargo", "aboard", "PUT", "cargo", "landed")
finish(isinstance(reply, int), f"the next commit gets {reply}")
