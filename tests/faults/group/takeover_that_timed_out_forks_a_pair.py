"""A pair's primary is frozen and cut off. `takeover` on it gets no answer and gives up, so the operator turns
to the standby. When the primary wakes, it must not act on an order from a command that has long ended.
"""
import signal

from group_rig import Pair, takeover
from rig import finish, until

pair = Pair(round_trip=0)
frozen, (other,) = pair.primary(), pair.standbys()
pair.wiring.cut()
frozen.proc.send_signal(signal.SIGSTOP)
assert takeover(frozen, "--timeout", "1s")[0] != 0
assert takeover(other)[0] == 0
assert isinstance(other.call("COMMIT", "PUT", "cargo", "aboard"), int)
frozen.proc.send_signal(signal.SIGCONT)
forked = until(lambda: isinstance(frozen.call("COMMIT", "PUT", "cargo", "ashore", timeout=2), int), 3)
finish(not forked, "both members take commits" if forked else "the old primary takes no commit")
