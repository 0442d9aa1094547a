"""A pair's standby hangs, and a new machine replaces it. The old one wakes, and the primary tells it that
another has its seat. `takeover` on it must be refused, even if no commit was made meanwhile.
"""
import os
import signal

from group_rig import Pair, takeover
from rig import TMP, Node, finish, until

pair = Pair(round_trip=0)
primary, (old,) = pair.primary(), pair.standbys()
assert isinstance(primary.call("COMMIT", "PUT", "cargo", "booked"), int)
old.proc.send_signal(signal.SIGSTOP)
assert takeover(primary)[0] == 0
os.mkdir(f"{TMP}/new")
pair.enlist(Node(old.name, f"{TMP}/new"), instead_of=old)
assert pair.whole()
old.proc.send_signal(signal.SIGCONT)
assert until(lambda: "the primary refuses this member" in old.status()["state_reason"], 20)

pair.wiring.cut(old)
version = primary.call("COMMIT", "PUT", "cargo", "aboard")
assert isinstance(version, int)
code, words = takeover(old)
if code != 6:
    finish(
        False, f"exit {code}; version {version} was acknowledged, and it reads {old.call('READ', 'cargo')}"
    )
finish(True, words)
