"""diff is given a standby just after the primary has died, so the standby still names that one.

It must wait for the takeover. CONTROL=1 leaves the primary alone.
"""
from faults import CONTROL, put
from group_rig import Group, command
from rig import TMP, finish

group = Group()
old, standby = group.primary(), group.standbys()[0]
assert command("backup", f"127.0.0.1:{old.port}", f"{TMP}/backup")[0] == 0
put(old, "cargo", 1)
if not CONTROL:
    old.kill()
code, said = command("diff", f"127.0.0.1:{standby.port}", f"{TMP}/backup")
finish(code == 0 and "cargo" in said, said)
