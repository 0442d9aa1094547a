"""A primary is restored under a fast clock, unheard, and is lost before it starts. A follower is promoted and
takes a commit. The lost machine is then brought back as the manual says: without its key, as a follower. It
has no commit that the successor lacks, so it must follow. CONTROL=1 leaves the clock right.
"""
import os

from faults import CONTROL, put
from rig import finish, until
from rival_rig import rivals

old, heir, ship = rivals(offset="+0" if CONTROL else "+1h")
os.remove(f"{old.dir}/primary.key")
old.follower(heir.addr)
put(heir, "later", "v")
follows = until(lambda: old.call("READ", "later")[2:] == [[b"v"]], 20)
status = old.status()
finish(follows, f"it is {status['state']}: {status['state_reason']}; the heir is {heir.status()['state']}")
