"""A group's primary gets SIGTERM while etcd is frozen for a moment, so its switchover takes that long.

While it is still the primary it must take commits, since no other member can. CONTROL=1 sends no signal.
"""
import signal

from faults import CONTROL
from group_rig import Group
from rig import finish, until

group = Group()
old = group.primary()
group.etcd.proc.send_signal(signal.SIGSTOP)
if not CONTROL:
    old.proc.terminate()
    assert until(lambda: "stopping" in old.tail(), 10, 0.01)
replies = {old.call("SET", "cargo", number) for number in range(20)}
group.etcd.proc.send_signal(signal.SIGCONT)
assert old.stop() == 0 and group.primary()
finish(replies == {b"OK"}, f"before it had handed over, commits got {replies}")
