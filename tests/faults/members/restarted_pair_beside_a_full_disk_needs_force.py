"""Another program fills the disk of a pair's standby just before a commit of 4 MB, and both restart. All
members run, so the group must work as it did before: either commits go on, or they get NOSPACE and a plain
`takeover`, which loses nothing, lets them go on.
CONTROL=1 leaves out the restart.
"""
import os
import time

from faults import CONTROL, own_mounts

own_mounts()
os.environ.pop("CONTROL", None)  # the disk fills in either case
from full_member import FullStandby
from group_rig import takeover
from rig import finish, until

pair = FullStandby(2, missed_bytes=int(os.environ.get("BYTES", 4_000_000)))
if not CONTROL:
    pair.restart(*pair.members)
time.sleep(10)
first = pair.members[0]
print("a commit gets:", reply := first.call("COMMIT", "PUT", "k", 1))
code, said = (0, "") if isinstance(reply, int) else takeover(first)
goes_on = until(lambda: pair.answers(int, "COMMIT", "PUT", "k", 2), 15)
pair.describe()
finish(goes_on, f"commits go on: {goes_on}; takeover exits {code}: {said}")
