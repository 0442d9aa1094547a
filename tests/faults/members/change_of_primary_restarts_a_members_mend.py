"""A group of three takes commits while a standby mends 10 MB of damaged leaves. Partway, the primary hands
over to the other standby. The damaged one must become sound, and be sent each page about once.
CONTROL=1 leaves out the switchover.
"""
from faults import CONTROL
from group_rig import command
from mend_rig import Mend

mend = Mend(3)
if not CONTROL:
    heir = next(each for each in mend.group.standbys() if each is not mend.member)
    code, said = command("switchover", f"127.0.0.1:{heir.port}", "--to", heir.name)
    assert code == 0, said
mend.finish("no switchover" if CONTROL else "a switchover")
