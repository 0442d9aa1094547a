"""A pair's standby is killed, so its primary refuses commits. docs/monitoring.md defines the state `serving`
as "The primary takes commits", so the primary must show another state, or the manual define it otherwise.

With CONTROL=1 the standby runs on.
"""
import time

import rig
from faults import CONTROL
from pair_rig import Site

site = Site()
m1, m2 = site.members
if not CONTROL:
    m2.kill()
time.sleep(10)
reply, state = site.send(m1), m1.status()["state"]
defined_so = "| `serving` | The primary takes commits. |" in open("docs/monitoring.md").read()
rig.finish(
    isinstance(reply, int) or state != "serving" or not defined_so,
    f"its state is {state}, and a commit gets {str(reply)[:60]}",
)
