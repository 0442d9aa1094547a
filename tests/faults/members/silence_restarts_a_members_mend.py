"""A pair takes commits while its standby mends 10 MB of damaged leaves. Halfway, the link stalls for two
seconds. The standby must become sound, and be sent each page about once.
SECONDS_SILENT=25 outlasts the primary's patience with the copy. With CONTROL=1 the link never stalls.
"""
import os
import time

from faults import CONTROL
from mend_rig import Mend

seconds = 0 if CONTROL else int(os.environ.get("SECONDS_SILENT", 2))
mend = Mend()
if seconds:
    mend.group.wiring.cut()
    time.sleep(seconds)
    mend.group.wiring.heal()
mend.finish(f"a silence of {seconds} s")
