"""A pair takes commits while its standby mends 10 MB of damaged leaves. Partway, the standby restarts. It
must become sound, and be sent each page about once. CONTROL=1 leaves out the restart.
"""
from faults import CONTROL
from mend_rig import Mend

mend = Mend()
if not CONTROL:
    mend.before = -mend.received()
    mend.member.stop()
    mend.member.start()
    assert mend.group.whole(60)
    # Nothing reads the damaged keys until it has had time to apply a commit.
    mend.member.reaches(mend.group.primary(60).status().get("version", 0) + 1, 15)
    mend.find_damage()
mend.finish("no restart" if CONTROL else "a restart")
