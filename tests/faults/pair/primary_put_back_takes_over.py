"""The primary's data directory is put back from an old copy, so its witness is 200 commits ahead. With the
standby down it must not take over, even by --force. CONTROL=1 leaves the directory alone.
"""
from faults import CONTROL, copy_out
from pair_rig import Site

site = Site(spoiled=True)
site.first.kill()
put_back = copy_out(site.first.dir)
site.mend()
if site.primary() is not site.first:
    site.hand_over(site.first)
site.commit(site.first, 200)
site.standby.stop(), site.first.stop()
if not CONTROL:
    put_back()
site.take_over(site.first.start(), "--force", may_refuse=True)
site.finish()
