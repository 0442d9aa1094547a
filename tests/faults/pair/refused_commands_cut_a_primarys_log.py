"""Both members are killed, and a sector among the primary's entries is bad. `promote` and `takeover` are
tried on it, and refused. With both back, every commit must be there. CONTROL=1 leaves the sector alone.
"""
import glob
import os

from faults import CONTROL, promote
from pair_rig import Site, must

site = Site(spoiled=True)
site.commit(site.first, 200, 500)
site.first.kill(), site.standby.kill()
if not CONTROL:
    with open(max(glob.glob(f"{site.first.dir}/entries.*")), "r+b") as log:
        log.seek(log.read().index(b"cargo/00150") // 512 * 512)
        log.write(os.urandom(512))
code, said = promote(site.first)
must(code != 0, f"a member was promoted: {said}")
must(not site.take_over(site.first.start(), may_refuse=True), "a member took over after a restart")
site.finish()
