"""A pair takes commits while its standby mends 10 MB of damaged leaves. Partway, the link stalls for two
seconds. The standby must become sound, and be sent each page about once.
With CONTROL=1 the link never stalls.
"""
import time

from faults import CONTROL
from mend_rig import Mend

seconds = 0 if CONTROL else 2
mend = Mend()
if seconds:
    mend.group.wiring.cut()
    time.sleep(seconds)
    mend.group.wiring.heal()
mend.finish(f"a silence of {seconds} s")
