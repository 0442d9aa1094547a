"""A block of a stopped member's `entries.*` is damaged. FILE=member damages the file `member` instead.

"Check a disk" says that `verify` checks everything at once, so it must not call sound a directory whose node
then starts as damaged, and holds nothing. CONTROL=1 damages nothing.
"""
import glob
import os

from faults import CONTROL
from pair_rig import Site
from rig import finish, until

FILE = os.environ.get("FILE", "entries.*")

site = Site()
site.commit(site.first, 100, 200)
site.standby.stop()
site.first.kill()
if not CONTROL:
    with open(min(glob.glob(f"{site.standby.dir}/{FILE}")), "r+b") as file:
        file.seek(0 if FILE == "member" else 4096)
        file.write(os.urandom(512))

code, said = site.standby.tool("verify")
site.standby.start()
reason = until(lambda: "damaged" in (r := site.standby.status().get("state_reason") or "") and r, 5)
finish(
    (code == 3) == bool(reason), f"verify exits {code}, and the start finds damage: {reason}. verify: {said}"
)
